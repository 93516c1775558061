// A recovery can reproduce the lost history, so that no node refuses the old storage's cursor any
// longer. The old storage is therefore marked, and never syncs again.
import { LinealError } from "../errors.js";
import { formatCursor } from "../eventlog/cursor.js";
import type { Database } from "../storage/database.js";
import { createIdentityBatch, readStoredCursor } from "../storage/saved-state.js";
import type { DeviceRuntime } from "./runtime.js";

/** The writes of marks, by store ID. */
const writes = new Map<string, Promise<unknown>>();

export function createAbandonedError(): LinealError {
  return new LinealError("history_mismatch", "a recovery has replaced this storage");
}

/** Starts to mark the storage if sync has stopped with a history mismatch. */
export function abandonStorage(runtime: DeviceRuntime): void {
  if (runtime.getStatus().lastError?.code !== "history_mismatch" || runtime.saver.state.isAbandoned) return;
  const { storeId } = runtime.replica.config;
  const markDatabase = (database: Database) => database.runBatch(createIdentityBatch({ isAbandoned: true }));
  const markClosedStorage = async () => {
    await Promise.allSettled([writes.get(storeId), runtime.close()]);
    // The app may have moved or deleted the storage. An empty one at its location would make openStore ignore the snapshot.
    const database = await runtime.options.storage.open();
    try {
      // It may also have replaced the storage with another.
      const expectedCursor = formatCursor(runtime.replica.machine.cursor);
      if ((await readStoredCursor(database)) === expectedCursor) await markDatabase(database);
    } finally {
      await database.close();
    }
  };
  const marked = runtime.isClosed ? markClosedStorage() : runtime.saver.runExclusively(markDatabase);
  // The snapshot is needed even if the storage is in use or not writable.
  writes.set(storeId, Promise.allSettled([writes.get(storeId), marked]));
  if (!runtime.isClosed) runtime.saver.refresh();
}

/** Resolves once the marks are stored, so that a recovered storage accepts no commit before. */
export function waitForAbandonment(storeId: string): Promise<unknown> | undefined {
  return writes.get(storeId);
}
