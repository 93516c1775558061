// Computes the messages that take a stream's consumer from what it holds to a
// device's current log: a port of Go's internal/device/eventstream, tested by the same
// scenarios. The cursor of each message describes the consumer's state completely,
// so nothing is stored for it. This directory does no I/O and reads no clock.
import { advanceCursor, areCursorsEqual, type Cursor, getHash, hashBytes } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import type { Subscription } from "../eventlog/subscription.js";
import { advanceLocalCursor, hashValues } from "../syncstate/held-log.js";
import type { Filter, Message, MessageBody } from "../types.js";
import type { Drop } from "./drops.js";
import { IdList, listIds } from "./id-list.js";
import { formatPosition, type Position } from "./token.js";

/** A device's state at one instant. */
export interface Device {
  readonly clientId: string;
  /** Reports whether the log may have the event under another client ID. */
  readonly isCopyable?: ((id: string) => boolean) | undefined;
  readonly cursor: Cursor;
  /** The versions that follow cursor in the device's view. */
  readonly pending: readonly LogRecord[];
  /** The recovered events and those whose outcome is not stored yet. Any of them can become pending again. */
  readonly unsettled: IdList;
  /** The latest MAX_DROP_COUNT stored drops. */
  readonly drops: readonly Drop[];
  /**
   * Returns the topics of an own confirmed event, which its record lacks without a subscription.
   * If it has none, the confirmation of a pending event with topics follows a rollback.
   */
  readonly findOwnTopics?: (seq: number) => readonly string[] | undefined;
}

/** A filter for a read from the server. */
export interface RemoteFilter extends Filter {
  readonly subscription?: Subscription | undefined;
}

export function isFilterEmpty({ types, clientIds, conflictKeys, subscription }: RemoteFilter = {}): boolean {
  return !subscription && !types?.length && !clientIds?.length && !conflictKeys?.length;
}

export function matchesFilter(record: LogRecord, { types, clientIds, conflictKeys }: Filter = {}): boolean {
  return (
    (!types?.length || types.includes(record.type)) &&
    (!clientIds?.length || clientIds.includes(record.clientId)) &&
    (!conflictKeys?.length || conflictKeys.some((key) => record.conflictKeys?.includes(key)))
  );
}

/**
 * Yields the messages for confirmed, which must directly follow position.confirmed, and then, if that
 * reaches device.cursor, for the device's pending events. Without a device the stream is confirmed-only.
 * position moves with each message, so the caller may stop at any of them.
 */
export function* advancePosition(
  position: Position,
  confirmed: readonly LogRecord[],
  device?: Device,
  filter?: Filter,
): Generator<Message, void> {
  const step = new Step(position, filter, device);
  position.unknownIds = [];
  if (device) {
    yield* step.restoreDigests(confirmed, device);
  } else {
    position.open = new IdList();
    yield* step.rollBack(0);
  }
  for (const record of confirmed) {
    const hasOpenEvents = position.open.size > 0;
    // The log may have the event under the former client ID, or under that of a copy of the storage.
    const isOpen =
      hasOpenEvents &&
      position.open.has(record.id) &&
      (record.clientId === device?.clientId || Boolean(device?.isCopyable?.(record.id)));
    // An event that was shown needs its final message, even if its replacement has left the filter.
    const isMatch = isOpen || matchesFilter(record, filter);
    if (hasOpenEvents && isMatch) yield* step.settleShownEvents(record, isOpen);
    position.confirmed = position.isLocal
      ? advanceLocalCursor(position.confirmed, record)
      : advanceCursor(position.confirmed, record.bytes, 1);
    if (isMatch) yield step.createMessage({ kind: "confirmed", event: record.event });
    else step.hasSkipped = true;
  }
  if (device && areCursorsEqual(position.confirmed, device.cursor)) yield* step.showPending(device);
  if (step.hasSkipped) yield step.createMessage({ kind: "progress" });
}

/** Returns position to start, with nothing shown. Its open events still get their final messages. */
export function resetPosition(position: Position, start: Cursor): Message[] {
  const step = new Step(position, undefined);
  const rollback = [...step.rollBack(0)];
  [position.confirmed, position.isLocal] = [start, false];
  return [...rollback, step.createMessage({ kind: "reset" })];
}

/** Ends the events of position.unknownIds. drops holds those of them that the server has a tombstone for. */
export function* endUnknownEvents(position: Position, drops: readonly Drop[]): Generator<Message, void> {
  const [step, dropById] = [new Step(position, undefined), new Map(drops.map((drop) => [drop.id, drop]))];
  for (const id of position.unknownIds) yield step.endEvent(id, dropById.get(id));
}

/** Each change of a store compares all pending versions again. */
const digestCache = new WeakMap<LogRecord, bigint>();

function sumDigests(digests: readonly bigint[]): bigint {
  return BigInt.asUintN(
    64,
    digests.reduce((sum, digest) => sum + digest, 0n),
  );
}

/** One run of advancePosition. */
class Step {
  /** Whether the position has moved since the last message. */
  hasSkipped = false;

  constructor(
    readonly position: Position,
    readonly filter: Filter | undefined,
    readonly device?: Device,
  ) {}

  /** Identifies a version of an own event. */
  #computeDigest(record: LogRecord): bigint {
    let digest = digestCache.get(record);
    if (digest !== undefined) return digest;
    const topics =
      (record.seq > 0 && !this.position.isLocal && this.device?.findOwnTopics?.(record.seq)) || record.topics;
    digest = getHash(hashValues(hashBytes(record.bytes), topics));
    if (record.seq === 0) digestCache.set(record, digest);
    return digest;
  }

  createMessage(body: MessageBody): Message {
    this.hasSkipped = false;
    return Object.assign(body, { cursor: formatPosition(this.position) });
  }

  /** Rolls back the shown events that this step cannot identify. */
  *restoreDigests(confirmed: readonly LogRecord[], device: Device): Generator<Message> {
    const { position } = this;
    if (position.digests.length === position.shown.size) return;
    // The token held only the sum of the later digests. If the versions at hand
    // give that sum, they are the ones that were shown.
    const own = [...confirmed, ...device.pending].filter((record) => record.clientId === device.clientId);
    const digestById = new Map(own.map((record) => [record.id, this.#computeDigest(record)]));
    const digests = position.shown.toArray().map((id, index) => position.digests[index] ?? digestById.get(id) ?? 0n);
    if (sumDigests(digests) === position.digestSum) position.digests = digests;
    yield* this.rollBack(position.digests.length);
  }

  /** Retracts the shown events after the first keptCount, if there are any. */
  *rollBack(keptCount: number): Generator<Message> {
    const { position } = this;
    if (keptCount === position.shown.size) return;
    position.digests.length = keptCount;
    position.digestSum = sumDigests(position.digests);
    yield this.createMessage({ kind: "rollback", eventIds: position.shown.truncate(keptCount) });
  }

  /** Prepares for a confirmed record: it is the first shown event, or it displaces them. */
  *settleShownEvents(record: LogRecord, isOpen: boolean): Generator<Message> {
    const { position } = this;
    if (isOpen && position.digests[0] === this.#computeDigest(record)) {
      position.shown.remove(record.id);
      position.digestSum = BigInt.asUintN(64, position.digestSum - (position.digests.shift() as bigint));
    } else {
      yield* this.rollBack(0);
    }
    if (isOpen) position.open.remove(record.id);
  }

  *showPending(device: Device): Generator<Message> {
    const { position } = this;
    const pending = device.pending.filter((record) => matchesFilter(record, this.filter));
    const differenceIndex = pending.findIndex(
      (record, index) => this.#computeDigest(record) !== position.digests[index],
    );
    const keptCount = differenceIndex < 0 ? pending.length : differenceIndex;
    yield* this.rollBack(keptCount);
    yield* this.#reportDrops(device);
    for (const record of pending.slice(keptCount)) {
      const digest = this.#computeDigest(record);
      position.shown.append(record.id);
      position.digests.push(digest);
      position.digestSum = sumDigests([position.digestSum, digest]);
      if (!position.open.has(record.id)) position.open.append(record.id);
      yield this.createMessage({ kind: "pending", event: record.event });
    }
  }

  /** Ends the open events that the device has resolved. The consumer has already passed those that were confirmed. */
  *#reportDrops({ unsettled, drops }: Device): Generator<Message> {
    for (const range of this.position.open.ranges) {
      const ids = listIds(range).filter((id) => !unsettled.has(id));
      // Unknown events stay open, so a search of all drops for each would be repeated at every step.
      const related = ids.length > 0 ? drops.filter(({ id }) => id.startsWith(range.p)) : [];
      for (const id of ids) {
        const drop = related.findLast((candidate) => candidate.id === id);
        if (drop) yield this.endEvent(id, drop);
        else this.position.unknownIds.push(id);
      }
    }
  }

  endEvent(id: string, drop: Drop | undefined): Message {
    this.position.open.remove(id);
    return this.createMessage({ kind: drop?.kind ?? "unknown", eventIds: [id], reason: drop?.reason ?? "" });
  }
}
