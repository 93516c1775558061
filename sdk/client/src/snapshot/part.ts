// The parts of a snapshot; a port of Go's internal/protocol/viewsnapshot, which specifies the format.
import { TimeSlicer } from "../async.js";
import { LinealError, wrapError } from "../errors.js";
import { areBytesEqual, decodeText, encodeText } from "../eventlog/bytes.js";
import { hashBytes } from "../eventlog/cursor.js";
import { formatJson, parseJson } from "../eventlog/json.js";
import { platform } from "../platform.js";
import { ByteReader, ByteWriter } from "../structure/buffers.js";
import { StructureDecoder } from "../structure/decoder.js";
import { sortKeys } from "../syncstate/keys.js";
import type { Json } from "../types.js";

const MAX_PART_SIZE = 5 << 20;
const MAX_CONTENT_SIZE = MAX_PART_SIZE + MAX_PART_SIZE / 256;
const FULL_PART_SIZE = 2 << 20;
const MEAN_PART_SIZE = 1 << 20;
const ENTRIES_PER_CLOCK_READ = 16;
const NON_ASCII_PATTERN = /[\u0080-\uffff]/;
const LONE_SURROGATE_PATTERN = /[\ud800-\udfff]/u;

export type Entry = readonly [key: string, value: Json];

export interface Part {
  readonly bytes: Uint8Array;
  readonly entries: readonly Entry[];
}

/** Returns the size of text in UTF-8. */
function writeString(writer: ByteWriter, text: string): number {
  if (!NON_ASCII_PATTERN.test(text)) {
    writer.writeUvarint(text.length);
    writer.writeLatin1(text);
    return text.length;
  }
  if (LONE_SURROGATE_PATTERN.test(text))
    throw new LinealError(
      "invalid",
      `view key ${JSON.stringify(text)} has a lone surrogate, which UTF-8 cannot encode`,
    );
  const bytes = encodeText(text);
  writer.writeUvarint(bytes.length);
  writer.writeRange(bytes, 0, bytes.length);
  return bytes.length;
}

function readString(reader: ByteReader): string {
  const offset = reader.skipBytes(reader.readOperand());
  const text = decodeText(reader.bytes, offset, reader.offset);
  if (text.includes("\ufffd") && !areBytesEqual(encodeText(text), reader.bytes.subarray(offset, reader.offset)))
    throw new Error(`the string at byte ${offset} is not UTF-8`);
  return text;
}

/** Yields the parts of view in key order. view must not change meanwhile. */
export function* splitView(view: ReadonlyMap<string, Json>): Generator<Part, void> {
  let [writer, entries] = [new ByteWriter(), [] as Entry[]];
  const keys = sortKeys(view.keys());
  for (const [index, key] of keys.entries()) {
    const [value, startOffset] = [view.get(key) as Json, writer.size];
    const keySize = writeString(writer, key);
    const crc = hashBytes(writer.bytes.subarray(writer.size - keySize, writer.size)).low;
    const valueSize = writeString(writer, formatJson(value));
    entries.push([key, value]);
    const { bytes, size } = writer;
    if (size > MAX_PART_SIZE)
      throw new LinealError("too_large", `view key "${key}" has a value of ${valueSize} bytes, maximum 3 MiB`);
    if (
      size >= FULL_PART_SIZE ||
      crc < (size - startOffset) * (2 ** 32 / MEAN_PART_SIZE) ||
      index === keys.length - 1
    ) {
      yield { bytes: bytes.subarray(0, size), entries };
      [writer, entries] = [new ByteWriter(), []];
    }
  }
}

export async function computePartId(bytes: Uint8Array): Promise<string> {
  const digest = await platform.computeSha256(bytes as Uint8Array<ArrayBuffer>);
  return Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Returns the entries in the gzip data of part id. A damaged part or a value that is not JSON gives the code `invalid`. */
export async function decodePart(id: string, data: Uint8Array): Promise<Entry[]> {
  try {
    const plain = await platform.decompressGzip(data as Uint8Array<ArrayBuffer>, MAX_CONTENT_SIZE);
    if (!plain) throw new Error(`it has more than ${MAX_PART_SIZE} bytes of entries`);
    const content = new ByteReader(plain);
    const size = content.readUvarint();
    if (size > MAX_PART_SIZE) throw new Error(`it has ${size} bytes of entries, maximum ${MAX_PART_SIZE}`);
    const [steps, slicer] = [
      new StructureDecoder().decodeInSteps(content.bytes.subarray(content.offset), size),
      new TimeSlicer(),
    ];
    let step = steps.next();
    for (; !step.done; step = steps.next()) if (slicer.isExpired) await slicer.yieldTask();
    const bytes = step.value;
    const actualId = await computePartId(bytes);
    if (actualId !== id) throw new Error(`its SHA-256 is ${actualId}`);
    const entries: Entry[] = [];
    for (const reader = new ByteReader(bytes); !reader.isAtEnd;) {
      if (entries.length % ENTRIES_PER_CLOCK_READ === 0 && slicer.isExpired) await slicer.yieldTask();
      entries.push([readString(reader), parseJson(readString(reader))]);
    }
    return entries;
  } catch (error) {
    throw wrapError("invalid", `decode snapshot part ${id}`, error);
  }
}
