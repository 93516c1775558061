import { expect, test } from "vitest";
import { drop } from "../src/index.js";
import { copyStorage, openDevice, readServerLog, startOwnNode } from "./support/fixture.js";
import { FIXTURE_STORE_ID } from "./support/observe.js";

test.each([
  [FIXTURE_STORE_ID, "4a471a4/sqlite.db"],
  ["legacy", "02d9d12f-recovery/random.db"],
])("a stored client ID never changes: %s", async (storeId, name) => {
  const storage = copyStorage(name);
  const refusal = { code: "invalid", message: expect.stringContaining('not to client "bob"') };
  await expect(openDevice(storeId, undefined, { storage, clientId: "bob" })).rejects.toMatchObject(refusal);
  expect((await openDevice(storeId, undefined, { storage })).getStatus().pendingCount).toBeGreaterThan(0);
});

// Both files have the same three pending events. In one, release 0.3.0 has replaced the random client ID.
const ORDERS = [
  ["random.db", "replaced.db"],
  ["replaced.db", "random.db"],
];
const openCopy = (name: string, url: string, options = {}) =>
  openDevice("legacy", url, { storage: copyStorage(`02d9d12f-recovery/${name}`), startOffline: true, ...options });

test.each(ORDERS)("the copies %s and %s apply their events once", async (firstName, secondName) => {
  for (const isConcurrent of [false, true]) {
    const { url } = await startOwnNode();
    const [first, second] = [await openCopy(firstName, url), await openCopy(secondName, url)];
    first.goOnline();
    if (!isConcurrent) await first.waitUntilSynced();
    second.goOnline();
    await Promise.all([first.waitUntilSynced(), second.waitUntilSynced()]);
    expect(await readServerLog("legacy", url)).toHaveLength(3);
  }
});

test.each(ORDERS)("the events that %s has pushed end the recovery of %s", async (firstName, secondName) => {
  const [{ url }, lostNode] = [await startOwnNode(), await startOwnNode()];
  await (await openCopy(firstName, url, { startOffline: false })).waitUntilSynced();
  const options = { storage: copyStorage(`02d9d12f-recovery/${secondName}`) };
  const lost = await openDevice("legacy", lostNode.url, options);
  await lost.waitUntilSynced();
  await lost.close();
  const store = await openDevice("legacy", url, options);
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  await store.recover();
  await store.waitUntilSynced();
  expect(await readServerLog("legacy", url)).toHaveLength(3);
});

test.each(ORDERS)("an event that %s has dropped stays dropped for %s", async (firstName, secondName) => {
  const { url } = await startOwnNode();
  for (const store of [
    await openCopy(firstName, url, { rebase: () => drop("locked") }),
    await openCopy(secondName, url),
  ]) {
    store.goOnline();
    await store.waitUntilSynced();
  }
  expect(await readServerLog("legacy", url)).toEqual([]);
});
