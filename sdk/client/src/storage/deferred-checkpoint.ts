import { type Batch, type ByLog, LOG_NAMES, type Row, type UploadMarker } from "./database.js";

/**
 * The sum of an owner's checkpoints that have not fit into the browser's quota. It waits in memory while sync
 * goes on. Losing it is the same as a crash before those checkpoints.
 */
export class DeferredCheckpoint {
  readonly rows: ByLog<Row[]> = {};
  readonly deleteThrough: ByLog<number> = {};
  /** The rows up to these keys can be deleted without the rest of the checkpoint. */
  readonly deletableKeys = { pending: 0, own: 0 };
  /** Must be stored with the deletion of the pending rows. */
  uploadMarker: UploadMarker | undefined;
  /** Whether the first row of the own log must stay, so that a gap shows the deletion of uncounted events. */
  keepsFirstOwnRow = false;
  #storedOwnKey: number | undefined;
  retryTime = 0;

  constructor(readonly termSignal: AbortSignal | undefined) {}

  addBatch(batch: Batch): void {
    const { append, deleteThrough, lastKeys = {}, isOwnLogEmpty, firstCountingOwnKey = Infinity } = batch;
    this.#storedOwnKey ??= (lastKeys.own ?? 0) - (append.own?.length ?? 0);
    // The last stored row stays, because it tells the next owner the log's last key and the number of deleted events.
    if (isOwnLogEmpty) this.deletableKeys.own = this.#storedOwnKey - 1;
    this.keepsFirstOwnRow = this.#storedOwnKey < firstCountingOwnKey;
    for (const name of LOG_NAMES) {
      if (name === "versions") continue;
      const deletedKey = deleteThrough[name] || this.deleteThrough[name] || 0;
      this.deleteThrough[name] = deletedKey;
      if (name === "pending") continue;
      const rows = (append[name] ?? []).map((value, index, { length }) => ({
        key: (lastKeys[name] as number) - (length - 1 - index),
        // The server has the retained events, and an empty row counts as damaged.
        value: name === "confirmed" ? new Uint8Array() : value,
      }));
      this.rows[name] = (this.rows[name] ?? []).concat(rows).filter(({ key }) => key > deletedKey);
    }
    // After a crash, an unresolved event must be replayed with the events before it, which the stored view lacks.
    if (deleteThrough.pending && deleteThrough.pending === lastKeys.pending)
      [this.deletableKeys.pending, this.uploadMarker] = [deleteThrough.pending, batch.uploadMarker];
  }
}
