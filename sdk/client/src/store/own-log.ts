import { measureTopics } from "../eventlog/record.js";
import { getLastSeq, type OwnEvents } from "../storage/own-rows.js";
import { inferGroupId } from "../syncstate/event-ids.js";
import { EMPTY_RANGE, type EventRange, mergeRanges, type OwnEvent } from "../syncstate/recovery.js";
import { findPartitionPoint } from "../syncstate/search.js";

export const DEFAULT_RECOVERY_SIZE = 16 << 20;

function measureEvent({ bytes, topics }: OwnEvent): number {
  return bytes.length + (topics ? measureTopics(topics) : 0);
}

/** Holds the client's latest confirmed events, for a recovery. The events of other clients never displace them. */
export class OwnLog implements OwnEvents {
  readonly events: OwnEvent[] = [];
  size = 0;
  discarded = EMPTY_RANGE;
  /**
   * Counts the events that the device has never held, as after a snapshot. They may lie between the others.
   * It is undefined in the storage of a release that did not count them.
   */
  unread: EventRange | undefined = EMPTY_RANGE;
  lastInsertion: symbol | undefined = undefined;
  /** Whether an insertion has been reverted, so that no other should be tried. */
  isFull = false;
  /** This log without lastInsertion, until that is stored. It follows all other changes. */
  private fallback: OwnLog | undefined = undefined;

  constructor(
    readonly maxSize: number,
    readonly recoveryCount = 0,
  ) {}

  /** Appends the new ones of events. It discards the oldest beyond maxSize bytes, and never only a part of an atomic commit. */
  add(events: readonly OwnEvent[]): void {
    this.fallback?.add(events);
    for (const event of events) {
      if (event.seq <= getLastSeq(this)) continue;
      this.events.push(event.isFromOtherStorage ? { ...event, groupId: inferGroupId(event, this.events) } : event);
      this.size += measureEvent(event);
    }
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
    this.fallback?.discardThrough(seq);
    this.#discardBeyond(this.measureEventsAfter(seq));
  }

  measureEventsAfter(seq: number): number {
    return this.events.reduce((size, event) => size + (event.seq > seq ? measureEvent(event) : 0), 0);
  }

  #countEvents(lastSeq: number): number {
    return findPartitionPoint(this.events, ({ seq }) => seq <= lastSeq);
  }

  /** Takes a node's count of all the client's events up to a position that this log has reached. */
  recordCount(all: EventRange): void {
    this.fallback?.recordCount(all);
    const eventCount = all.eventCount - this.discarded.eventCount - this.#countEvents(all.lastSeq);
    this.unread ??= EMPTY_RANGE;
    if (eventCount > this.unread.eventCount) this.unread = { ...all, eventCount };
  }

  /** The unread events up to this seq would be discarded at once. */
  get minUnreadSeq(): number {
    return Math.max(this.discarded.lastSeq, (this.unread?.firstSeq ?? 0) - 1);
  }

  /**
   * Takes all the client's events between afterSeq and the end of unread, in log order.
   * The first of events may continue an atomic commit, which then stays unread.
   */
  insert(events: readonly OwnEvent[], afterSeq: number): void {
    const [read, minSeq, { firstSeq, eventCount } = EMPTY_RANGE] = [
      new OwnLog(Infinity),
      this.minUnreadSeq,
      this.unread,
    ];
    read.add(events);
    let lastSeq = afterSeq;
    for (const { seq, groupId } of read.events)
      if (afterSeq > minSeq && seq === lastSeq + 1 && groupId && groupId === read.events[0]?.groupId) lastSeq++;
    const fallback = Object.assign(new OwnLog(0), this, { events: this.events.slice() });
    const insertedCount = this.#merge(read.events.filter(({ seq }) => seq > lastSeq));
    const hasUnread = eventCount > insertedCount && lastSeq >= firstSeq;
    this.unread = hasUnread ? { firstSeq, lastSeq, eventCount: eventCount - insertedCount } : EMPTY_RANGE;
    if (insertedCount > 0) [this.lastInsertion, this.fallback] = [Symbol(), fallback];
    this.#discardBeyond(this.maxSize);
  }

  /** Takes the lastInsertion of a stored checkpoint. */
  confirmInsertion(insertion: symbol | undefined): void {
    if (insertion === this.lastInsertion) this.fallback = undefined;
    else this.fallback?.confirmInsertion(insertion);
  }

  /** Counts the events of unstored insertions as unread again. Their rewrite needs space for two copies of the rows. */
  revertInsertions(): void {
    while (this.fallback) Object.assign(this, this.fallback, { isFull: true });
  }

  /** Adds those of events that are neither held nor discarded, and returns their number. */
  #merge(events: readonly OwnEvent[]): number {
    const lastSeq = getLastSeq(this);
    const added = events.filter(
      ({ seq }) => seq > this.discarded.lastSeq && this.events[this.#countEvents(seq) - 1]?.seq !== seq,
    );
    for (const event of added) {
      this.events.push(event);
      this.size += measureEvent(event);
    }
    if ((added[0]?.seq ?? Infinity) < lastSeq) this.events.sort((first, second) => first.seq - second.seq);
    return added.length;
  }

  /** Returns a copy with the latest events that fit into maxSize bytes. */
  createTrimmedCopy(maxSize: number): OwnLog {
    const copy = new OwnLog(maxSize, this.recoveryCount);
    [copy.discarded, copy.lastInsertion] = [this.discarded, this.lastInsertion];
    copy.add(this.events);
    return copy;
  }

  /** Follows the stored rows. */
  applyRows(storedRows: readonly OwnEvents[]): void {
    const rows = storedRows.filter(({ recoveryCount = 0 }) => recoveryCount === this.recoveryCount);
    this.#discardRange(rows.at(-1)?.discarded ?? EMPTY_RANGE);
    for (const { events, preceding, followsGap } of rows) {
      if (followsGap) this.#discardThroughGap(events);
      if (preceding && preceding.lastSeq > getLastSeq(this)) this.#discardRange(preceding);
      this.#merge(events);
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
}
