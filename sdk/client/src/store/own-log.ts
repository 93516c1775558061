import { measureTopics } from "../eventlog/record.js";
import { getLastSeq, type OwnEvents } from "../storage/own-rows.js";
import { inferGroupId } from "../syncstate/event-ids.js";
import { EMPTY_RANGE, type EventRange, mergeRanges, type OwnEvent } from "../syncstate/recovery.js";

export const DEFAULT_RECOVERY_SIZE = 16 << 20;

function measureEvent({ bytes, topics }: OwnEvent): number {
  return bytes.length + (topics ? measureTopics(topics) : 0);
}

/** Holds the client's latest confirmed events, for a recovery. The events of other clients never displace them. */
export class OwnLog implements OwnEvents {
  readonly events: OwnEvent[] = [];
  size = 0;
  discarded = EMPTY_RANGE;

  constructor(
    readonly maxSize: number,
    readonly recoveryCount = 0,
  ) {}

  /** Appends the new ones of events. It discards the oldest beyond maxSize bytes, and never only a part of an atomic commit. */
  add(events: readonly OwnEvent[]): void {
    this.#append(events);
    this.#discardBeyond(this.maxSize);
  }

  #discardBeyond(maxSize: number): void {
    let [discardCount, lastGroupId] = [0, ""];
    for (const event of this.events) {
      const { seq, groupId } = event;
      if (this.size <= maxSize && groupId !== lastGroupId) break;
      this.discarded = mergeRanges(this.discarded, { firstSeq: seq, lastSeq: seq, eventCount: 1 });
      this.size -= measureEvent(event);
      [discardCount, lastGroupId] = [discardCount + 1, groupId ?? ""];
    }
    this.events.splice(0, discardCount);
  }

  discardThrough(seq: number): void {
    if (seq <= this.discarded.lastSeq) return;
    this.#discardBeyond(this.events.reduce((size, event) => size + (event.seq > seq ? measureEvent(event) : 0), 0));
  }

  /** Replaces the content with discarded, if that counts later events. */
  discardAll(discarded = EMPTY_RANGE): void {
    if (discarded.eventCount > 0 && discarded.lastSeq > getLastSeq(this)) this.#discardRange(discarded);
  }

  /** Returns a copy with the latest events that fit into maxSize bytes. */
  createTrimmedCopy(maxSize: number): OwnLog {
    const copy = new OwnLog(maxSize, this.recoveryCount);
    copy.discarded = this.discarded;
    copy.add(this.events);
    return copy;
  }

  /** Follows the stored rows. */
  applyRows(storedRows: readonly OwnEvents[]): void {
    const rows = storedRows.filter(({ recoveryCount = 0 }) => recoveryCount === this.recoveryCount);
    this.#discardRange(rows.at(-1)?.discarded ?? EMPTY_RANGE);
    for (const { events, preceding, followsGap } of rows) {
      if (followsGap) this.#discardThroughGap(events);
      this.discardAll(preceding);
      this.#append(events);
    }
  }

  /** Follows a deletion of rows that count no earlier events. Any seq of the gap may have been an own event. */
  #discardThroughGap(events: readonly OwnEvent[]): void {
    const [gapStartSeq, first, last] = [getLastSeq(this) + 1, events[0], events.at(-1)];
    // An ordinary deletion has discarded the earlier events, and a rewrite repeats them.
    if (this.events.length === 0 || !first || !last || first.seq < gapStartSeq) return;
    this.#discardBeyond(0);
    const eventCount = first.seq - gapStartSeq + events.length;
    this.discarded = mergeRanges(this.discarded, { firstSeq: gapStartSeq, lastSeq: last.seq, eventCount });
  }

  #discardRange(discarded: EventRange): void {
    if (discarded.lastSeq <= this.discarded.lastSeq) return;
    this.discarded = discarded;
    while ((this.events[0]?.seq ?? Infinity) <= discarded.lastSeq)
      this.size -= measureEvent(this.events.shift() as OwnEvent);
  }

  #append(events: readonly OwnEvent[]): void {
    for (const event of events) {
      if (event.seq <= getLastSeq(this)) continue;
      this.events.push(event.isFromOtherStorage ? { ...event, groupId: inferGroupId(event, this.events) } : event);
      this.size += measureEvent(event);
    }
  }
}
