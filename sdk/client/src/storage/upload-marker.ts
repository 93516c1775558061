// At a full quota, the owner deletes the uploaded pending rows ahead of their checkpoint, and the browser refuses
// every addition. So the same transaction stores an UploadMarker by deleting reserved rows, one for each zero bit.
// Those rows have negative keys in the object store of the device log, which no release reads or deletes.
import { createCursor, getHash } from "../eventlog/cursor.js";
import type { UploadMarker } from "./database.js";
import type { IndexedDbConnection, Operation } from "./indexeddb-connection.js";

/** One slot keeps the latest marker while the others are reserved again. */
const SLOT_COUNT = 3;
/** A value has 64 bits of hash, 40 of seq and 32 of ownEventCount. */
const VALUE_BIT_COUNT = 136;
const SLOT_BIT_COUNT = VALUE_BIT_COUNT + 8;
const FREE_BITS = (1n << BigInt(SLOT_BIT_COUNT)) - 1n;

function listZeroIndexes(bits: bigint, bitCount: number): number[] {
  return [...Array(bitCount).keys()].filter((index) => ((bits >> BigInt(index)) & 1n) === 0n);
}

/** This Berger code detects any further deletion, such as that of a former owner that uses the same slot. */
function addChecksum(value: bigint): bigint {
  return (BigInt(listZeroIndexes(value, VALUE_BIT_COUNT).length) << BigInt(VALUE_BIT_COUNT)) | value;
}

function encodeMarker({ cursor, ownEventCount }: UploadMarker): bigint {
  return addChecksum((BigInt(ownEventCount) << 104n) | (BigInt(cursor.seq) << 64n) | getHash(cursor));
}

function decodeMarker(bits: bigint): UploadMarker | undefined {
  const value = BigInt.asUintN(VALUE_BIT_COUNT, bits);
  if (bits !== addChecksum(value)) return undefined;
  const cursor = createCursor(BigInt.asUintN(40, value >> 64n), BigInt.asUintN(64, value));
  return { cursor, ownEventCount: Number(value >> 104n) };
}

function listZeroKeys(slotIndex: number, bits: bigint): number[] {
  return listZeroIndexes(bits, SLOT_BIT_COUNT).map((index) => -1 - slotIndex * SLOT_BIT_COUNT - index);
}

/** The content of the slots at one time. */
export class MarkerSlots {
  readonly latest: UploadMarker | undefined;
  readonly #latestIndex: number = 0;

  private constructor(readonly slots: readonly bigint[]) {
    for (const [index, marker] of slots.map(decodeMarker).entries())
      if (marker && marker.cursor.seq > (this.latest?.cursor.seq ?? 0))
        [this.latest, this.#latestIndex] = [marker, index];
  }

  static async read(connection: IndexedDbConnection): Promise<MarkerSlots> {
    const readKeys: Operation = ["device", (store) => store.getAllKeys(IDBKeyRange.upperBound(-1))];
    const [keys] = await connection.runTransaction([], [readKeys]);
    const bits = (keys as number[]).reduce((sum, key) => sum | (1n << BigInt(-1 - key)), 0n);
    return new MarkerSlots(
      Array.from({ length: SLOT_COUNT }, (_, index) => (bits >> BigInt(index * SLOT_BIT_COUNT)) & FREE_BITS),
    );
  }

  /** Returns the additions that make every slot free but that of the latest marker. */
  listReservations(): Operation[] {
    return this.slots
      .flatMap((bits, index) => (index === this.#latestIndex ? [] : listZeroKeys(index, bits)))
      .map((key) => ["device", (store) => store.add({ key })]);
  }

  /** Returns the deletions that store marker, or undefined if it needs a slot and none is free. */
  listDeletions(marker: UploadMarker): Operation[] | undefined {
    if (marker.cursor.seq <= (this.latest?.cursor.seq ?? 0)) return [];
    const freeIndex = this.slots.indexOf(FREE_BITS);
    if (freeIndex < 0) return undefined;
    return listZeroKeys(freeIndex, encodeMarker(marker)).map((key) => ["device", (store) => store.delete(key)]);
  }
}
