import type { LogRecord } from "../eventlog/record.js";
import type { Subscription } from "../eventlog/subscription.js";
import type { Json } from "../types.js";
import { readGroup, replayGroup } from "./group.js";
import type { KeyRange } from "./keys.js";
import { Layer } from "./layer.js";
import { countOverlayKeys, listOverlayKeys, OrderedMap, type Source } from "./overlay.js";
import type { PendingEvent, PendingList } from "./pending.js";
import type { AppFunctions } from "./replay.js";
import { findPartitionPoint } from "./search.js";
import type { StoredView } from "./stored-view.js";
import { areIndistinguishable } from "./values.js";

/** The latest replay of one group. */
interface Step {
  readonly position: number;
  readonly members: readonly PendingEvent[];
  accesses: Map<string, Access>;
  prefixes: string[];
  /** The versions that the replay applied. */
  records: LogRecord[];
  /** Whether the step is in the list of stale ones. */
  isStale: boolean;
  /** Whether it is replayed without a check of its reads. */
  mustReplay: boolean;
}

/** One step's use of one key. */
interface Access {
  readonly step: Step;
  readonly position: number;
  readonly isRead: boolean;
  readonly before: Json | undefined;
  after: Json | undefined;
}

/**
 * The confirmed view plus the pending events, as the app sees it. It records what each replay read
 * and wrote, and repeats only those whose reads have changed. Replays for the server never use it,
 * so P6 does not depend on it.
 */
export class LocalView implements Source {
  /** The accesses of each key and the steps that scanned each prefix, by position. */
  readonly #accesses = new OrderedMap<Access[]>();
  readonly #scans = new OrderedMap<Step[]>();
  /** The step of each event that has been replayed and has no outcome, in commit order. */
  readonly #steps = new Map<PendingEvent, Step>();
  /** The steps to check. During an update they are sorted, with the earliest last. */
  readonly #stale: Step[] = [];
  /** Receives the writes of the current step. */
  readonly #top = new Layer(this);
  #current: Step | undefined;
  #nextPosition = 0;

  constructor(
    readonly app: AppFunctions,
    readonly confirmed: Layer,
    readonly pending: PendingList,
    readonly subscription?: Subscription | undefined,
  ) {
    this.#top.onScan = (prefix) => this.#current?.prefixes.push(prefix);
  }

  get stored(): StoredView {
    return this.confirmed.stored;
  }

  /** Runs only when the app reads, so a long backlog costs at most one replay per batch. */
  updateView(): Layer {
    if (this.#stale.length > 1) this.#stale.sort((a, b) => b.position - a.position);
    for (let step = this.#stale.pop(); step; step = this.#stale.pop()) {
      if (step.mustReplay || this.#haveReadsChanged(step)) this.#replayStep(step);
      step.isStale = step.mustReplay = false;
    }
    const { events } = this.pending;
    for (let index = searchPosition(events, this.#nextPosition); index < events.length;) {
      const members = readGroup(events, index);
      const { position } = members[0] as PendingEvent;
      const step = {
        position,
        members,
        accesses: new Map(),
        prefixes: [],
        records: [],
        isStale: false,
        mustReplay: false,
      };
      for (const member of members) this.#steps.set(member, step);
      this.#replayStep(step);
      index += members.length;
      this.#nextPosition = position + members.length;
    }
    return this.#top;
  }

  listRecords(): LogRecord[] {
    this.updateView();
    return [...new Set(this.#steps.values())].flatMap((step) => step.records);
  }

  get(key: string): Json | undefined {
    const step = this.#current;
    const value = this.#readValue(key, step?.position ?? Infinity);
    if (step && !step.accesses.has(key)) {
      step.accesses.set(key, { step, position: step.position, isRead: true, before: value, after: value });
    }
    return value;
  }

  listKeys(range: KeyRange): string[] {
    return listOverlayKeys(this.confirmed, this.#accesses, range);
  }

  countKeys(range: KeyRange): number {
    return countOverlayKeys(this, this.confirmed, this.#accesses, range);
  }

  /** Visits every key whose value may differ from the stored one. */
  forEachPendingKey(visit: (key: string) => void): void {
    for (const key of this.#accesses.entries.keys()) visit(key);
    for (const { key } of this.confirmed.listWrites(this.confirmed.firstWrite)) visit(key);
  }

  /** Follows the writes of the confirmed view from number firstWrite on. */
  invalidateWrites(firstWrite: number): void {
    const { stored } = this;
    if (this.#steps.size === 0 && !stored.changedKeys) return;
    for (const { key } of this.confirmed.listWrites(firstWrite)) {
      stored.markChanged(key);
      this.#invalidateKey(key, 0);
    }
  }

  /** Follows the outcome of pending. */
  invalidateEvent(pending: PendingEvent): void {
    const step = this.#steps.get(pending);
    if (step) this.#markStale(step, true);
  }

  /** Returns the value of key before the step at position. */
  #readValue(key: string, position: number): Json | undefined {
    const accesses = this.#accesses.entries.get(key);
    const index = accesses ? searchPosition(accesses, position) : 0;
    return index > 0 ? accesses?.[index - 1]?.after : this.confirmed.get(key);
  }

  #markStale(step: Step, mustReplay: boolean): void {
    step.mustReplay ||= mustReplay;
    if (step.isStale) return;
    step.isStale = true;
    if (!this.#current) this.#stale.push(step);
    else
      this.#stale.splice(
        findPartitionPoint(this.#stale, (other) => other.position > step.position),
        0,
        step,
      );
  }

  /** Marks only the next access of key from position on, which passes the change on if its own result differs. */
  #invalidateKey(key: string, position: number): void {
    const accesses = this.#accesses.entries.get(key);
    const next = accesses?.[searchPosition(accesses, position)];
    if (next?.isRead) this.#markStale(next.step, false);
    for (let length = 0; length <= key.length && this.#scans.entries.size > 0; length++) {
      const prefix = key.slice(0, length);
      const steps = this.#scans.entries.get(prefix);
      if (!steps) continue;
      for (const step of steps.splice(searchPosition(steps, position))) this.#markStale(step, true);
      if (steps.length === 0) this.#scans.delete(prefix);
    }
  }

  #haveReadsChanged(step: Step): boolean {
    for (const [key, { isRead, before }] of step.accesses) {
      if (isRead && !areIndistinguishable(before, this.#readValue(key, step.position))) return true;
    }
    return false;
  }

  #replayStep(step: Step): void {
    const { position, members, accesses: previous } = step;
    for (const prefix of step.prefixes) setElement(this.#scans, prefix, position, undefined);
    step.accesses = new Map();
    step.prefixes = [];
    step.records = [];
    this.#current = step;
    for (let index = 0; index < members.length;) {
      const first = members[index] as PendingEvent;
      if (first.resolution) this.#steps.delete(first);
      const group = first.resolution ? [] : readGroup(members, index);
      for (const { version } of replayGroup(this.app, this.#top, group, 0, this.subscription)) {
        if (!version.drop) step.records.push(version.record);
      }
      index += Math.max(group.length, 1);
    }
    for (const { key, value } of this.#top.listWrites(this.#top.firstWrite)) {
      const access = step.accesses.get(key);
      if (access) access.after = value;
      else step.accesses.set(key, { step, position, isRead: false, before: undefined, after: value });
    }
    this.#top.clear();
    for (const key of previous.keys()) if (!step.accesses.has(key)) this.#setAccess(key, position, undefined);
    for (const [key, access] of step.accesses) this.#setAccess(key, position, access);
    for (const prefix of step.prefixes) setElement(this.#scans, prefix, position, step);
    this.#current = undefined;
  }

  #setAccess(key: string, position: number, access: Access | undefined): void {
    const previousValue = this.#readValue(key, position + 1);
    setElement(this.#accesses, key, position, access);
    this.stored.markChanged(key);
    if (!areIndistinguishable(previousValue, this.#readValue(key, position + 1)))
      this.#invalidateKey(key, position + 1);
  }
}

interface Positioned {
  readonly position: number;
}

/** Returns the index of the first element at or after position. */
function searchPosition(sorted: readonly Positioned[], position: number): number {
  return findPartitionPoint(sorted, (element) => element.position < position);
}

/** Replaces, inserts or removes the element at position in the list of key. */
function setElement<T extends Positioned>(
  lists: OrderedMap<T[]>,
  key: string,
  position: number,
  element: T | undefined,
): void {
  const list = lists.entries.get(key) ?? [];
  const index = searchPosition(list, position);
  const isFound = list[index]?.position === position;
  if (element && isFound) list[index] = element;
  else if (element) list.splice(index, 0, element);
  else if (isFound) list.splice(index, 1);
  if (list.length > 0) lists.set(key, list);
  else lists.delete(key);
}
