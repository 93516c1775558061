import { throwIfAborted } from "../async.js";
import { LinealError } from "../errors.js";
import type { Cursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { measureRecords } from "../store/retained.js";
import type { EventRange } from "../syncstate/recovery.js";
import type { RemoteSnapshots } from "./remote.js";

/** The latest events of this client that a snapshot includes. After a restore they may be the only copy. */
export class SkippedOwnEvents {
  readonly records: LogRecord[] = [];
  /** Counts the client's events before those, from the start of the log. */
  earlier: EventRange | undefined;
  size = 0;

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
    while (this.earlier.lastSeq > untilSeq && this.size <= maxSize) {
      const { firstSeq, lastSeq, eventCount }: EventRange = this.earlier;
      const [records, endSeq] = await remote.readClientPage(clientIds, lastSeq, untilSeq, signal);
      if (endSeq >= lastSeq) throw new LinealError("corrupt", `the page before seq ${lastSeq} ends at seq ${endSeq}`);
      // An abandoned attempt may end after its successor has begun.
      throwIfAborted(signal);
      this.records.push(...records);
      this.size += measureRecords(records);
      this.earlier = { firstSeq, lastSeq: endSeq, eventCount: eventCount - records.length };
    }
  }
}
