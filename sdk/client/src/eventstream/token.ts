// The cursor token of a stream with pending events: the confirmed cursor, a dot,
// and JSON in unpadded base64url. Go's internal/device/eventstream has the same format.
import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { LinealError } from "../errors.js";
import { decodeText, encodeText } from "../eventlog/bytes.js";
import { type Cursor, formatCursor, parseCursor } from "../eventlog/cursor.js";
import { IdList, type IdRange, NO_COUNTER } from "./id-list.js";
import { MAX_PLAIN_RANGE_COUNT, packRanges, unpackRanges } from "./packed.js";

const FORMAT_VERSION = 1;
/** Has the lists as packed ranges. */
const PACKED_FORMAT_VERSION = 2;
/** How many shown versions a token identifies one by one. */
const DIGEST_COUNT = 8;
/** Up to this many segments, a list is packed as a whole, which gives a shorter token. */
const MAX_UNCACHED_SEGMENT_COUNT = 4;
/** Bounds the work that a damaged token can cause. */
const MAX_ID_COUNT = 1 << 24;

/** What a consumer holds: a confirmed prefix followed by pending events. */
export interface Position {
  confirmed: Cursor;
  /** Whether confirmed is a position of a HeldLog. It is not part of the token. */
  isLocal?: boolean;
  /** The pending events that the consumer holds. */
  readonly shown: IdList;
  /** Identifies the versions in shown. After parsePosition it may cover only the first DIGEST_COUNT. */
  digests: bigint[];
  /** The sum of the digests of all versions in shown, modulo 2^64. */
  digestSum: bigint;
  /** The events that were shown and have had no final message. */
  open: IdList;
  /**
   * The open events of which the device had no record in the last advancePosition. Another copy
   * of the storage has committed them, so only the server can know of their drops.
   */
  unknownIds: string[];
}

export function createPosition(confirmed: Cursor): Position {
  return { confirmed, shown: new IdList(), digests: [], digestSum: 0n, open: new IdList(), unknownIds: [] };
}

/** Without open events, the result is the token of position.confirmed. */
export function formatPosition({ confirmed, shown, digests, digestSum, open }: Position): string {
  if (open.size === 0) return formatCursor(confirmed);
  const values = [digestSum, ...digests.slice(0, DIGEST_COUNT)];
  const view = new DataView(new ArrayBuffer(8 * values.length));
  for (const [index, value] of values.entries()) view.setBigUint64(8 * index, value);
  const [start, d] = [`${formatCursor(confirmed)}.`, base64Encode(new Uint8Array(view.buffer))];
  if (Math.max(shown.segments.length, open.segments.length) > MAX_UNCACHED_SEGMENT_COUNT) {
    return (
      start +
      encodeFragment(`{"v":${PACKED_FORMAT_VERSION},"ps":[`) +
      encodeSegments(shown) +
      encodeFragment('],"po":[') +
      encodeSegments(open) +
      encodeFragment(`],"d":"${d}"}`)
    );
  }
  const [s, o] = [shown.size > 0 ? shown.ranges : undefined, open.ranges];
  const token =
    Math.max(s?.length ?? 0, o.length) > MAX_PLAIN_RANGE_COUNT
      ? { v: PACKED_FORMAT_VERSION, ps: s && packRanges(s), po: packRanges(o), d }
      : { v: FORMAT_VERSION, s, o, d };
  return start + base64Encode(encodeText(JSON.stringify(token)), "url");
}

/** Pads json with spaces to a multiple of 3 bytes, so that the base64 of fragments can be concatenated. */
function encodeFragment(json: string): string {
  const bytes = encodeText(`${json}  `);
  return base64Encode(bytes.subarray(0, bytes.length - (bytes.length % 3)), "url");
}

/** Encodes the elements of the JSON array of packed ranges. Unlike join, + copies none of the cached text. */
function encodeSegments({ segments }: IdList): string {
  const separator = encodeFragment(",");
  return segments.reduce((text, segment) => {
    segment.encoded ??= encodeFragment(JSON.stringify(packRanges(segment.ranges)).slice(1, -1));
    return text + (text && separator) + segment.encoded;
  }, "");
}

export function parsePosition(text: string): Position {
  const dotIndex = text.indexOf(".");
  if (dotIndex < 0) return createPosition(parseCursor(text));
  const confirmed = parseCursor(text.slice(0, dotIndex));
  try {
    let token = JSON.parse(decodeText(base64Decode(text.slice(dotIndex + 1))));
    if (token.v === PACKED_FORMAT_VERSION)
      token = { v: FORMAT_VERSION, s: unpackRanges(token.ps ?? []), o: unpackRanges(token.po), d: token.d };
    const shown = parseIdList(token.s ?? []);
    const bytes = base64Decode(token.d);
    if (token.v !== FORMAT_VERSION || bytes.length !== 8 * (1 + Math.min(shown.size, DIGEST_COUNT))) {
      throw new RangeError(`version is ${token.v} and the digests have ${bytes.length} bytes`);
    }
    const view = new DataView(bytes.buffer, bytes.byteOffset);
    const digests = Array.from({ length: bytes.length / 8 - 1 }, (_, index) => view.getBigUint64(8 * index + 8));
    return { confirmed, shown, digests, digestSum: view.getBigUint64(0), open: parseIdList(token.o), unknownIds: [] };
  } catch (cause) {
    throw new LinealError(
      "invalid",
      `cursor "${text.slice(0, 64)}" is not a stream cursor of version ${FORMAT_VERSION} or ${PACKED_FORMAT_VERSION}`,
      {
        cause,
      },
    );
  }
}

function parseIdList(ranges: IdRange[]): IdList {
  const isValid = ({ p, f, n }: IdRange) =>
    typeof p === "string" &&
    Number.isSafeInteger(f) &&
    Number.isInteger(n) &&
    (f === NO_COUNTER ? n === 1 : f >= 0 && n > 0);
  const list = new IdList(ranges);
  if (!ranges.every(isValid) || list.size > MAX_ID_COUNT) throw new RangeError("an ID range is malformed");
  return list;
}
