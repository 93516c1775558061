// The device of generate.js. It runs on Node.js and in Chromium.
import { openDB } from "idb";
import { indexedDbStorage, memoryStorage } from "../../src/index.js";
import { commitAndSync, observeState, openFixtureStore } from "../../test/support/observe.js";

const createClaim = (job, by) => ({ type: "claim", data: { job, by }, conflictKeys: ["jobs"] });

export async function fillStorage(storage, url) {
  const other = await openFixtureStore(memoryStorage(), [url]);
  other.goOnline();
  await other.commitAll(["1", "Ａ", "😀", "\ud800\0"].map((job) => createClaim(job, "Bob")));
  await other.waitUntilSynced();
  await other.close();
  const tokens = [""];
  const commitOffline = async (events) => {
    const store = await openFixtureStore(storage);
    await store.commitAll(events);
    tokens.push((await store.readPage({ includePending: true })).cursor);
    await store.close();
  };
  await commitOffline([createClaim("1", "Alice")]);
  await commitAndSync(storage, url);
  await commitOffline([createClaim("2", "Alice"), { type: "ticket", data: { number: 0 } }]);
  await commitOffline([{ type: "note", dataJson: '{"index": 1.0}', conflictKeys: [] }]);
  return observeState(storage, tokens);
}

async function dumpObjectStore(database, name) {
  const { store } = database.transaction(name, "readwrite");
  const { keyPath, autoIncrement } = store;
  const [keys, values] = await Promise.all([store.getAllKeys(), store.getAll()]);
  // Only an insertion reveals the state of the key generator.
  const lastKey = autoIncrement ? (await store.add({})) - 1 : 0;
  return { name, keyPath, autoIncrement, lastKey, keys, values };
}

globalThis.fillIndexedDb = async (url) => {
  const state = await fillStorage(indexedDbStorage("device"), url);
  const database = await openDB("device");
  const stores = await Promise.all(Array.from(database.objectStoreNames, (name) => dumpObjectStore(database, name)));
  const encodeBytes = (_, value) => (value instanceof Uint8Array ? { bytes: [...value] } : value);
  return [JSON.stringify(state), JSON.stringify({ version: database.version, stores }, encodeBytes)];
};
