import { promisify } from "node:util";
import { gzip } from "node:zlib";
import { ByteReader, ByteWriter } from "../structure/buffers.js";
import { StructureEncoder } from "../structure/encoder.js";

/** Returns the entries of a part as they are stored and sent. */
export function compressPart(bytes: Uint8Array): Promise<Uint8Array> {
  let encoder = new StructureEncoder();
  for (const reader = new ByteReader(bytes); !reader.isAtEnd;) encoder.addEntry(reader);
  let message = encoder.finishMessage();
  // Values with little structure compress better undivided.
  if (message.length > (bytes.length / 4) * 3) {
    encoder = new StructureEncoder();
    encoder.addBytes(bytes);
    message = encoder.finishMessage();
  }
  const content = new ByteWriter();
  content.writeUvarint(bytes.length);
  content.writeRange(message, 0, message.length);
  return promisify(gzip)(content.bytes.subarray(0, content.size), { level: 9 });
}
