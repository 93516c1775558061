import type { RecordBatch } from "../eventlog/batch.js";
import { type Cursor, checkCursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { getFirstCursor, type Subscription } from "../eventlog/subscription.js";
import { HeldLog } from "./held-log.js";

/** Collects the events that target selects, up to a device's cursor. It outlasts connections, and is not stored. */
export class TopicSwitch {
  /** The values of target that need a backfill. */
  readonly added: Subscription | undefined;
  /** The end of the backfill so far, masked for added. */
  position: Cursor;
  readonly #backfilled: LogRecord[] = [];

  /** held is undefined for a device with the whole store. */
  constructor(
    readonly storeId: string,
    readonly target: Subscription,
    readonly cursor: Cursor,
    readonly held: HeldLog | undefined,
  ) {
    this.added = held ? held.subscription.findUncovered(target) : target;
    this.position = getFirstCursor(storeId, this.added);
  }

  get needsBackfill(): boolean {
    return this.added !== undefined && this.position.seq < this.cursor.seq;
  }

  /** Takes the verified events of added that follow position. */
  addBatch({ end, records }: RecordBatch): void {
    if (end.seq >= this.cursor.seq) {
      const expected = this.added?.rebindCursor(this.cursor, this.held?.subscription) as Cursor;
      checkCursor("the end of the backfill", end, expected, "history_mismatch");
    }
    for (const record of records) this.#backfilled.push(record);
    this.position = end;
  }

  /** Returns the device's cursor and events under target. It requires that needsBackfill is false. */
  mergeEvents(): { cursor: Cursor; held: HeldLog } {
    const { storeId, target, cursor, held } = this;
    const records = (held?.records ?? [])
      .filter((record) => target.selectsRecord(record))
      .concat(this.#backfilled)
      .sort((first, second) => first.seq - second.seq)
      .filter(({ seq }, index, sorted) => seq !== sorted[index - 1]?.seq);
    return { cursor: target.rebindCursor(cursor, held?.subscription), held: new HeldLog(storeId, target, records) };
  }
}
