// Decodes the text of many small payloads with one call. In Chromium each result of TextDecoder is an
// external string, and one for each event slows a catch-up and doubles the garbage collector's pauses.
import { decodeText, IS_INTERPRETED } from "./bytes.js";
import type { LogRecord } from "./record.js";

/**
 * On Node.js a call of TextDecoder is cheap, and groups slow a catch-up of non-ASCII text by an eighth.
 * On Hermes, decodeRecords has decoded the payloads.
 */
export const SHOULD_GROUP_PAYLOADS =
  !IS_INTERPRETED && !(globalThis as { process?: { versions?: { node?: string } } }).process?.versions?.node;

const MAX_RECORD_SIZE = 4 << 10;
/** Holds records with zeros in place of all but their payloads. Valid JSON has no zero byte. */
const groupBytes = new Uint8Array(32 << 10);

/** Prepares confirmed records whose events are about to be read. */
export function decodePayloads(records: readonly LogRecord[]): void {
  const group: LogRecord[] = [];
  let size = 0;
  for (const record of records) {
    const { bytes, dataSize } = record;
    if (record.isDecoded || bytes.length > MAX_RECORD_SIZE) continue;
    if (size + bytes.length > groupBytes.length) {
      splitText(decodeText(groupBytes, 0, size), group.splice(0));
      size = 0;
    }
    groupBytes.set(bytes, size);
    groupBytes.fill(0, size, size + bytes.length - dataSize);
    group.push(record);
    size += bytes.length;
  }
  splitText(decodeText(groupBytes, 0, size), group);
}

function splitText(text: string, group: readonly LogRecord[]): void {
  let endIndex = 0;
  for (const record of group) {
    const startIndex = endIndex + record.bytes.length - record.dataSize;
    endIndex = text.indexOf("\0", startIndex);
    // The concatenation forces a copy. A slice that the app keeps would keep all of text in memory.
    record.setDataJson(` ${text.slice(startIndex, endIndex < 0 ? text.length : endIndex)}`.slice(1));
  }
}
