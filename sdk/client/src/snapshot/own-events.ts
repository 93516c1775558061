import { throwIfAborted } from "../async.js";
import { LinealError, type ServerError } from "../errors.js";
import type { Cursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { measureRecords } from "../store/retained.js";
import { getNextIdInRun } from "../syncstate/event-ids.js";
import type { EventRange } from "../syncstate/recovery.js";
import type { RemoteSnapshots } from "./remote.js";

/** The latest events of this client that a snapshot includes. After a restore they may be the only copy. */
export class SkippedOwnEvents {
  readonly records: LogRecord[] = [];
  /** Counts the client's events before those, from the start of the log. */
  earlier: EventRange | undefined;
  size = 0;
  /** Whether the nodes could not read the earlier events, as during an outage of the archive. */
  isAbandoned = false;

  /** Extends records backward to deviceSeq, or beyond maxSize bytes. After an error, another call continues. */
  async readRecords(
    remote: RemoteSnapshots,
    clientIds: readonly string[],
    cursor: Cursor,
    deviceSeq: number,
    maxSize: number,
    signal: AbortSignal,
  ): Promise<void> {
    this.earlier ??= await remote.countClientEvents(clientIds, cursor, signal);
    const untilSeq = Math.max(deviceSeq, this.earlier.firstSeq - 1);
    while (!this.isAbandoned && this.earlier.lastSeq > untilSeq && this.size <= maxSize) {
      const { firstSeq, lastSeq, eventCount }: EventRange = this.earlier;
      let records: LogRecord[];
      let endSeq: number;
      try {
        [records, endSeq] = await remote.readClientPage(clientIds, lastSeq, untilSeq, signal);
      } catch (error) {
        // A rate limit passes, and a failure of the network affects any request.
        if ((error as ServerError).status === 429) throw error;
        await remote.verifyCursor(cursor, signal);
        throwIfAborted(signal);
        return this.#abandon(this.earlier);
      }
      if (endSeq >= lastSeq) throw new LinealError("corrupt", `the page before seq ${lastSeq} ends at seq ${endSeq}`);
      // An abandoned attempt may end after its successor has begun.
      throwIfAborted(signal);
      this.records.push(...records);
      this.size += measureRecords(records);
      this.earlier = { firstSeq, lastSeq: endSeq, eventCount: eventCount - records.length };
    }
  }

  /** Ends the read. The last page may have split an atomic commit, so a run of IDs at its end is only counted. */
  #abandon({ firstSeq, lastSeq, eventCount }: EventRange): void {
    this.isAbandoned = true;
    let expectedId = this.records.at(-1)?.id;
    for (
      let first = this.records.at(-1);
      first?.seq === lastSeq + 1 && first.id === expectedId;
      first = this.records.at(-1)
    ) {
      expectedId = getNextIdInRun(first.id);
      if (!expectedId) return;
      this.records.pop();
      this.earlier = { firstSeq, lastSeq: ++lastSeq, eventCount: ++eventCount };
    }
  }
}
