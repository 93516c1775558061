import { LinealError } from "../errors.js";
import { Encoding, type Frame } from "../generated/lineal/v1/sync_pb.js";
import { StructureDecoder } from "../structure/decoder.js";
import { decompressFrame, MAX_PLAIN_SIZE, ZstdStream } from "./zstd.js";

/** Decompresses the frames and blocks of one connection, in order. */
export class Decompressor {
  #stream: { zstd: ZstdStream; structure?: StructureDecoder } | undefined;

  decompressData({ encoding, data, plainSize, structuredSize }: Frame): Uint8Array {
    if (encoding === Encoding.UNSPECIFIED) return data;
    if (plainSize > MAX_PLAIN_SIZE)
      throw new LinealError("corrupt", `plain_size is ${plainSize}, maximum ${MAX_PLAIN_SIZE}`);
    if (encoding === Encoding.ZSTD) {
      const bytes = decompressFrame(data, structuredSize || plainSize);
      return structuredSize ? new StructureDecoder().decodeMessage(bytes, plainSize) : bytes;
    }
    if (encoding === Encoding.ZSTD_STREAM_START) this.#stream = { zstd: new ZstdStream() };
    if (!this.#stream || encoding > Encoding.ZSTD_STREAM_NEXT) {
      throw new LinealError("corrupt", `frame or block has the unexpected encoding ${encoding}`);
    }
    const bytes = this.#stream.zstd.decompressChunk(data, structuredSize || plainSize);
    if (!structuredSize) return bytes;
    this.#stream.structure ??= new StructureDecoder();
    return this.#stream.structure.decodeMessage(bytes, plainSize);
  }
}
