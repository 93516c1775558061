import { BinaryReader } from "@bufbuild/protobuf/wire";
import { areBytesEqual } from "../eventlog/bytes.js";
import { ClientMessage } from "../generated/lineal/v1/sync_encode_pb.js";
import { StructureDecoder } from "./decoder.js";
import { StructureEncoder } from "./encoder.js";

/** The number of versions from which a message repeats enough structure. */
const MIN_VERSION_COUNT = 4;
/** The field numbers from a ClientMessage to its records. */
const RECORD_PATHS = { push: [2, 3, 2], replay: [3, 6, 2] };

/** Yields the values of the nested fields of path, as views of message. */
function* findFieldValues(message: Uint8Array, [field, ...path]: number[]): Generator<Uint8Array> {
  if (field === undefined) return yield message;
  for (const reader = new BinaryReader(message); reader.pos < reader.len;) {
    const [currentField, wireType] = reader.tag();
    if (currentField === field) yield* findFieldValues(reader.bytes(), path);
    else reader.skip(wireType);
  }
}

/** Returns a Structured message with the content of message if that is smaller, and else message. */
export function encodeUpload(message: ClientMessage): ClientMessage {
  const { body } = message;
  if ((body?.$case !== "push" && body?.$case !== "replay") || body.value.versions.length < MIN_VERSION_COUNT)
    return message;
  const plain = ClientMessage.encode(message).finish();
  const encoder = new StructureEncoder();
  let encodedSize = 0;
  for (const record of findFieldValues(plain, RECORD_PATHS[body.$case])) {
    const offset = record.byteOffset - plain.byteOffset;
    encoder.addBytes(plain.subarray(encodedSize, offset));
    encoder.addRecord(record);
    encodedSize = offset + record.length;
  }
  encoder.addBytes(plain.subarray(encodedSize));
  const data = encoder.finishMessage();
  // No hash covers an upload, so a fault in the encoder would otherwise alter events permanently.
  if (data.length >= plain.length || !areBytesEqual(new StructureDecoder().decodeMessage(data, plain.length), plain))
    return message;
  return { body: { $case: "structured", value: { plainSize: plain.length, data } } };
}

/** The share of the time that encoding may take, after a first burst. */
const MAX_TIME_SHARE = 0.2;
const BURST_MS = 100;

/**
 * Encodes the uploads of one connection. A slow link paces them, so the encoder is mostly idle.
 * If it is busy, it and not the link limits the rate, and plain messages arrive sooner.
 */
export class UploadEncoder {
  /** When the time spent so far will have fallen to MAX_TIME_SHARE. */
  #recoveryTime = -Infinity;

  constructor(readonly getTime: () => number = () => performance.now()) {}

  encodeMessage(message: ClientMessage): ClientMessage {
    const startTime = this.getTime();
    if (this.#recoveryTime - startTime > BURST_MS / MAX_TIME_SHARE) return message;
    const encoded = encodeUpload(message);
    this.#recoveryTime = Math.max(this.#recoveryTime, startTime) + (this.getTime() - startTime) / MAX_TIME_SHARE;
    return encoded;
  }
}
