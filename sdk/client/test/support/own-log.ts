// It runs on Node.js and in the browser.
import { decodeRecord } from "../../src/eventlog/record.js";
import type { StorageBackend } from "../../src/index.js";
import { type Identity, SavedState } from "../../src/storage/saved-state.js";
import { Replica } from "../../src/store/replica.js";

/** Returns the own events that an existing storage keeps for a recovery, and the number of the earlier ones. */
export async function readOwnLog(storage: StorageBackend) {
  const database = await storage.open({});
  const rows = await new SavedState(database, 0).runTransaction([], undefined, false);
  await database.close();
  const replica = new Replica(rows.identity as Identity, 0, undefined, Infinity);
  replica.applyRows(rows, () => {});
  const { events, discarded } = replica.own;
  return {
    events: events.map(({ bytes, seq, groupId }) => ({ ...decodeRecord(bytes, seq).event, groupId })),
    discardedCount: discarded.eventCount,
  };
}
