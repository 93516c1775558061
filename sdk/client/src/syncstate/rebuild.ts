import { ReducerError } from "../errors.js";
import type { RecordBatch } from "../eventlog/batch.js";
import type { Cursor } from "../eventlog/cursor.js";
import { decodePayloads, SHOULD_GROUP_PAYLOADS } from "../eventlog/payloads.js";
import type { Json } from "../types.js";
import { Layer } from "./layer.js";
import { type AppFunctions, reduceForeign } from "./replay.js";
import type { StoredView, ViewChanges } from "./stored-view.js";

/** The version of an app, a storage or a view that names none. */
export const DEFAULT_REDUCER_VERSION = 1;

/** Builds a view from the confirmed log, beside the one that a Machine uses, until it can replace that one. */
export class Rebuild {
  /** Is undefined while the storage has nothing of this view. */
  #unsaved: Map<string, Json | undefined> | undefined;

  constructor(
    readonly app: AppFunctions,
    public cursor: Cursor,
    readonly view: StoredView,
    isStored: boolean,
  ) {
    if (isStored) this.#unsaved = new Map();
  }

  /** Applies a verified batch that starts at the cursor. A ReducerError leaves the state unchanged. */
  applyBatch({ records, end }: RecordBatch): void {
    const layer = new Layer(this.view);
    if (SHOULD_GROUP_PAYLOADS && this.app.reduce) decodePayloads(records);
    for (const record of records) {
      try {
        reduceForeign(this.app, layer, record);
      } catch (error) {
        throw new ReducerError(record.seq, error);
      }
    }
    for (const [key, value] of layer.mergeIntoStored()) this.#unsaved?.set(key, value);
    this.cursor = end;
  }

  /** Returns the changes since the last call, or undefined if the whole view must be stored. */
  takeChanges(): ViewChanges | undefined {
    const changes = this.#unsaved;
    this.#unsaved = new Map();
    return changes;
  }
}
