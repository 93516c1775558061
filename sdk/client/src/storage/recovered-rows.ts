// The recovered log has the form of a view (view-log.ts), with a StoredEvent for each event ID.
import { createRecord, type RecordFields } from "../eventlog/record.js";
import type { RecoveredEvent, Recovery } from "../syncstate/recovery.js";
import type { Json } from "../types.js";
import type { ViewRow, ViewUpdate } from "./view-log.js";

type StoredEvent = RecordFields & Pick<RecoveredEvent, "groupId" | "reason" | "isRefused">;

function encodeEvent({ record, groupId, reason, isRefused }: RecoveredEvent): Json {
  const { clientId, id, type, conflictKeys, event } = record;
  return {
    clientId,
    id,
    type,
    conflictKeys,
    dataJson: event.dataJson,
    ...(event.topics && { topics: event.topics }),
    groupId: groupId ?? "",
    reason,
    isRefused,
  };
}

/** Transfers the events of a Recovery to and from the storage. */
export class RecoveredRows {
  /** The most events since the last full copy. Once half are gone, another copy frees their space. */
  #peakCount = 0;

  constructor(
    readonly recovery: Recovery,
    isStored: boolean,
  ) {
    if (!isStored) this.#peakCount = Infinity;
  }

  applyRows(rows: readonly ViewRow<unknown>[]): void {
    const { recovery } = this;
    for (const { copyIndex, changes } of rows) {
      if (copyIndex === 0) {
        for (const id of recovery.events.keys()) recovery.setEvent(id, undefined);
        this.#peakCount = 0;
      }
      for (const [id, value] of changes) {
        const stored = value as StoredEvent | undefined;
        recovery.setEvent(
          id,
          stored && {
            record: createRecord(stored),
            groupId: stored.groupId || undefined,
            reason: stored.reason,
            isRefused: Boolean(stored.isRefused),
          },
        );
      }
      this.#peakCount = Math.max(this.#peakCount, recovery.events.size);
    }
    recovery.changedIds.clear();
  }

  /** Returns the changes since the last call, if there are any. */
  takeUpdate(): ViewUpdate | undefined {
    const { events, changedIds } = this.recovery;
    const isCopy = 2 * events.size < this.#peakCount;
    if (!isCopy && changedIds.size === 0) return undefined;
    this.#peakCount = Math.max(isCopy ? 0 : this.#peakCount, events.size);
    const encodeEntries = (ids: Iterable<string>) =>
      [...ids].map((id) => [id, events.has(id) ? encodeEvent(events.get(id) as RecoveredEvent) : undefined] as const);
    const viewChanges = isCopy ? undefined : encodeEntries(changedIds);
    changedIds.clear();
    return { view: { [Symbol.iterator]: () => encodeEntries(events.keys()).values() }, viewChanges };
  }
}
