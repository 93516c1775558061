// The constants of the structured encoding, which spec/encoding.md specifies.

export const STRUCTURE_VERSION = 1;

export const ITEM_FIELD = 0;
export const ITEM_NEW_TEMPLATE = 1;
export const ITEM_FIRST_TEMPLATE = 2;

export const OP_LENGTH_PREFIX = 0;
export const OP_UVARINT = 1;
export const OP_NEW_AUTHOR = 2;
export const OP_KNOWN_AUTHOR = 3;
export const OP_CURRENT_AUTHOR = 4;
export const OP_BYTES = 5;
export const OP_NEW_VALUE = 6;
export const OP_CONSTANT = 7;
export const OP_REFERENCE = 8;
export const OP_AUTHOR_VALUE = 9;
export const OP_NUMBER = 10;
export const OP_FIELD_DELTA = 11;
export const OP_AUTHOR_DELTA = 12;
export const OP_AUTHOR_INCREMENT = 13;

export const PACKING_TEXT = 0;
/** The packings between text and this one are those of UUIDs. */
export const PACKING_LOWER_HEX = 3;
export const PACKING_BASE64 = 5;

const LOWER_HEX = "0123456789abcdef";
const UPPER_HEX = "0123456789ABCDEF";
const ALPHANUMERICS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
/** By packing. */
export const ALPHABETS = ["", LOWER_HEX, UPPER_HEX, LOWER_HEX, UPPER_HEX, `${ALPHANUMERICS}+/`, `${ALPHANUMERICS}-_`];

export function getSymbolWidth(packing: number): number {
  return packing < PACKING_BASE64 ? 4 : 6;
}

export const MAX_VALUE_SIZE = 128;
export const MAX_NUMBER = 999_999_999_999_999;
export const FIRST_PATTERN_ARGUMENT = 16;

export interface TableLimit {
  readonly entryCount: number;
  readonly size: number;
}

export const AUTHOR_LIMIT: TableLimit = { entryCount: 4096, size: 128 << 10 };
export const FIELD_LIMIT: TableLimit = { entryCount: 2048, size: 64 << 10 };
export const TEMPLATE_LIMIT: TableLimit = { entryCount: 4096, size: 256 << 10 };
export const VALUE_LIMIT: TableLimit = { entryCount: 65536, size: 2 << 20 };
