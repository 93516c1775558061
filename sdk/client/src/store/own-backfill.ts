import { sleep, throwIfAborted } from "../async.js";
import { LinealError } from "../errors.js";
import type { RemoteSnapshots } from "../snapshot/remote.js";
import { createOwnEvent, type OwnEvent } from "../syncstate/recovery.js";
import { getBackoffMs } from "../transport/redial.js";
import type { Replica } from "./replica.js";
import { measureRecords } from "./retained.js";

/** An insertion rewrites the stored own log, so it waits for events of this share of its size. */
const MIN_INSERTED_SHARE = 0.25;

/**
 * After a restore, a device may have the only copy of its client's events. This reads those that a snapshot or an
 * earlier release has left out, newest first, until signal aborts or they do not fit. The own log counts the rest.
 */
export class OwnBackfill {
  #isRunning = false;

  constructor(
    readonly replica: Replica,
    readonly remote: RemoteSnapshots,
    readonly signal: AbortSignal,
    /** Must schedule a checkpoint. */
    readonly onChange: () => void,
  ) {}

  /** A catch-up has the link to itself, and the cursor of a device with topics is masked. */
  get #isNeeded(): boolean {
    const { machine, own } = this.replica;
    const hasUnread = (own.unread?.lastSeq ?? Infinity) > own.minUnreadSeq;
    return hasUnread && !own.isFull && machine.isLive && !machine.held && !this.signal.aborted;
  }

  startIfNeeded(): void {
    if (!this.#isRunning && this.#isNeeded) void this.#run();
  }

  async #run(): Promise<void> {
    this.#isRunning = true;
    for (let failureCount = 0; this.#isNeeded;) {
      try {
        await this.#extendOwnLog();
        failureCount = 0;
      } catch (error) {
        if (this.remote.isPermanent(error)) return;
        await sleep(getBackoffMs(++failureCount), this.signal).catch(() => {});
      }
    }
    this.#isRunning = false;
  }

  /** Counts the unread events, or reads some of them. */
  async #extendOwnLog(): Promise<void> {
    const { replica, remote, signal } = this;
    const { own, clientIds } = replica;
    const [{ cursor }, { unread, minUnreadSeq }] = [replica.machine, own];
    if (!unread) {
      const all = await remote.countClientEvents(clientIds, cursor, signal);
      throwIfAborted(signal);
      own.recordCount(all);
      replica.markUnsaved();
      return this.onChange();
    }
    const minSize = Math.min(own.size * MIN_INSERTED_SHARE, own.maxSize - own.measureEventsAfter(unread.lastSeq));
    let [events, seq, size]: [OwnEvent[], number, number] = [[], unread.lastSeq, 0];
    // A snapshot may have raised the count meanwhile.
    const isCurrent = () => own.unread?.lastSeq === unread.lastSeq && !own.isFull;
    const insertEvents = () => {
      if (!isCurrent() || seq === unread.lastSeq) return;
      own.insert(events, seq);
      replica.markUnsaved();
      if (!signal.aborted) this.onChange();
    };
    // The term's last checkpoint includes what has arrived.
    signal.addEventListener("abort", insertEvents);
    try {
      // An atomic commit may span several pages.
      while (isCurrent() && this.#isNeeded) {
        const [records, startSeq] = await remote.readClientPage(clientIds, seq, minUnreadSeq, signal);
        if (startSeq >= seq) throw new LinealError("corrupt", `the page before seq ${seq} ends at seq ${startSeq}`);
        await remote.verifyCursor(cursor, signal);
        throwIfAborted(signal);
        const page = records.map((record) => ({ ...createOwnEvent(record), isFromOtherStorage: true }));
        [events, seq, size] = [[...page.reverse(), ...events], startSeq, size + measureRecords(records)];
        if (size >= minSize || seq <= minUnreadSeq) insertEvents();
      }
    } finally {
      signal.removeEventListener("abort", insertEvents);
      if (!signal.aborted) insertEvents();
    }
  }
}
