import { expect, test, vi } from "vitest";
import { getStartCursor } from "../src/eventlog/cursor.js";
import { memoryStorage } from "../src/index.js";
import { encodeInitialRows, SavedState } from "../src/storage/saved-state.js";
import { Replica } from "../src/store/replica.js";
import { Saver } from "../src/store/saver.js";

const IDENTITY = { storeId: "store", clientId: "client" };

test("a tab whose term begins during a read ends it if the read has a successor's checkpoint", async () => {
  const initialRows = await encodeInitialRows(IDENTITY, getStartCursor(IDENTITY.storeId), [], []);
  const database = await memoryStorage().open(initialRows);
  const openTab = async () => {
    const [state, replica] = [new SavedState(database, 0), new Replica(IDENTITY, 0)];
    replica.applyRows(await state.runTransaction([], undefined, false), () => {});
    return { state, replica };
  };
  const [resumed, successor] = [await openTab(), await openTab()];
  successor.replica.markUnsaved();
  await successor.state.runTransaction([], successor.replica.takeCheckpoint(), true);

  let isOwner = false;
  const runBatch = database.runBatch.bind(database);
  vi.spyOn(database, "runBatch").mockImplementationOnce((batch) => {
    isOwner = true;
    return runBatch(batch);
  });
  const results: object[] = [];
  const saver = new Saver(resumed.state, resumed.replica, {
    isOwner: () => isOwner,
    isHistoryConfirmed: () => true,
    onSaved: (rows, _, isReload) => results.push({ isOwner, isReload, viewRowCount: rows.view.length }),
    onOwnershipLost() {
      isOwner = false;
    },
    onFailure: (error) => results.push(error),
    onDiskFull() {},
    onQuotaExceeded() {},
    onSpaceCheckFailed() {},
  });
  await saver.refresh();
  expect(results).toEqual([{ isOwner: false, isReload: true, viewRowCount: 2 }]);
});
