import type { Database } from "../storage/database.js";
import { encodeOutcome, SavedState } from "../storage/saved-state.js";
import { Replica } from "./replica.js";

/**
 * Follows the storage, except for the view, once a newer tab has frozen this tab's replica. A recovery
 * snapshot of that replica would lack the other tabs' commits, and have events that were since dropped.
 */
export class StoredReplica {
  readonly #state: SavedState;
  readonly #replica: Replica;

  constructor(
    database: Database,
    readonly frozen: Replica,
  ) {
    const { config, retainedSize, reducerVersion, own } = frozen;
    this.#state = new SavedState(database, retainedSize);
    this.#replica = new Replica(config, retainedSize, reducerVersion, own.maxSize);
  }

  async readRows(): Promise<void> {
    const rows = await this.#state.runTransaction([], undefined, false);
    const view = rows.view.map(({ header }) => ({ header, changes: [] }));
    this.#replica.applyRows({ ...rows, view, rebuild: [] }, () => {});
  }

  /** Returns the state at the last read, with the outcomes that this tab has received ahead of their checkpoint. */
  getReplica(): Replica {
    for (const { record, resolution } of this.frozen.listUnreportedCommits())
      if (resolution) this.#replica.relayed.set(record.id, encodeOutcome(resolution));
    return this.#replica;
  }
}
