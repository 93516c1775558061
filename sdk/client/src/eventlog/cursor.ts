import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { LinealError } from "../errors.js";
import { encodeText } from "./bytes.js";
import { extendCrcs } from "./crc.js";

const FORMAT_VERSION = 1;
const TOKEN_SIZE = 17;

/** A position in a store's confirmed log. The hashes cover the store ID and the records 1 to seq. */
export interface Cursor {
  readonly seq: number;
  /** CRC-32C, the high half of the protocol's hash. */
  readonly high: number;
  /** CRC-32 (IEEE), the low half. */
  readonly low: number;
}

/** Returns the position after records, which holds eventCount records. */
export function advanceCursor(cursor: Cursor, records: Uint8Array, eventCount: number): Cursor {
  const { high, low } = extendCrcs(cursor, records);
  return { seq: cursor.seq + eventCount, high, low };
}

/** Returns the position at seq 0 whose hash covers only bytes. */
export function hashBytes(bytes: Uint8Array): Cursor {
  return advanceCursor({ seq: 0, high: 0, low: 0 }, bytes, 0);
}

export function getStartCursor(storeId: string): Cursor {
  return hashBytes(encodeText(storeId));
}

export function areCursorsEqual(first: Cursor, second: Cursor): boolean {
  return first.seq === second.seq && first.high === second.high && first.low === second.low;
}

export function createCursor(seq: bigint, hash: bigint): Cursor {
  return { seq: Number(seq), high: Number(hash >> 32n), low: Number(hash & 0xffffffffn) };
}

export function getHash(cursor: Cursor): bigint {
  return (BigInt(cursor.high) << 32n) | BigInt(cursor.low);
}

/** Throws an error with code, which names subject, unless the cursors are equal. */
export function checkCursor(subject: string, cursor: Cursor, expected: Cursor, code: "corrupt" | "history_mismatch") {
  if (areCursorsEqual(cursor, expected)) return;
  const describe = (position: Cursor) => `seq ${position.seq} and hash ${getHash(position).toString(16)}`;
  throw new LinealError(code, `${subject} has ${describe(cursor)}, expected ${describe(expected)}`);
}

const tokenBytes = new Uint8Array(TOKEN_SIZE);
const tokenView = new DataView(tokenBytes.buffer);

/** Returns the token that all interfaces use for cursor. */
export function formatCursor(cursor: Cursor): string {
  tokenBytes[0] = FORMAT_VERSION;
  tokenView.setUint32(1, cursor.seq / 2 ** 32);
  tokenView.setUint32(5, cursor.seq);
  tokenView.setUint32(9, cursor.high);
  tokenView.setUint32(13, cursor.low);
  return base64Encode(tokenBytes, "url");
}

/** Ignores the signature that a node adds to the tokens of the HTTP API. */
export function parseCursor(token: string): Cursor {
  if (/^[\w-]{23}(B[\w-]{16})?$/.test(token)) {
    tokenBytes.set(base64Decode(token.slice(0, 23)));
    const cursor = createCursor(tokenView.getBigUint64(1), tokenView.getBigUint64(9));
    if (tokenBytes[0] === FORMAT_VERSION && Number.isSafeInteger(cursor.seq)) return cursor;
  }
  throw new LinealError(
    "invalid",
    `cursor "${String(token).slice(0, 64)}" is not a version ${FORMAT_VERSION} cursor token`,
  );
}
