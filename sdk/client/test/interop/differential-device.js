// The TypeScript device of TestDifferential in internal/harness/interop, on the built package.
// differential_device_test.go describes its app. It answers each line of input with one observation.
import { createInterface } from "node:readline";
import { drop, keep, LinealError, openStore, replace } from "@lineal/client";
import { sqliteFileStorage } from "@lineal/client/node";

/** @typedef {{ key: number[], prefix: number[], value: import("@lineal/client").Json }} Edit */
/** @typedef {Record<string, Edit>} Events */

const EDIT_TYPES = ["set", "delete", "scan", "fail", "claim", "count", "invalid", "throw"];

/** @param {number[]} codePoints */
const decodeKey = (codePoints) => String.fromCodePoint(...codePoints);
/** @param {string} key */
const encodeKey = (key) => Array.from(key, (character) => character.codePointAt(0) ?? 0);

/** @type {(version: number) => import("@lineal/client").Reducer<Events>} */
const createReducer =
  (version) =>
  (transaction, { type, data }) => {
    if (!EDIT_TYPES.includes(type)) return;
    const key = decodeKey(data.key);
    if (type === "delete") {
      if (version > 1) transaction.delete(key);
    } else if (type === "scan") {
      const keys = [];
      for (const [found] of transaction.scan(decodeKey(data.prefix))) {
        keys.push(encodeKey(found));
        transaction.delete(key);
      }
      transaction.set(key, keys);
    } else transaction.set(key, data.value);
    if (type === "fail") throw new Error("reducer failed");
  };

/** @type {import("@lineal/client").RebaseFunction<Events>} */
function rebase(view, event) {
  const { type, data } = event;
  if (type === "claim" && view.get(decodeKey(data.key)) !== undefined) return drop("the key\0 exists 😀");
  if (type === "count") {
    const dataJson = `{"key":[${data.key}],"value":${view.scan(decodeKey(data.prefix)).length}}`;
    return replace({ type: "set", dataJson });
  }
  if (type === "invalid") return replace({ type, dataJson: "{" });
  if (type === "throw") throw new Error("rebase failed");
  return keep();
}

/** @type {import("@lineal/client").Store<Events> | undefined} */
let store;
/** @type {import("@lineal/client").Outcome<Events>[]} */
const outcomes = [];

for await (const line of createInterface(process.stdin)) {
  const { name, events, storeId, url, path, reducerVersion } = JSON.parse(line);
  if (!store || name === "open" || name === "recover") {
    await store?.close();
    store = await openStore({
      storeId: `${storeId}-typescript`,
      clientId: "me",
      storage: sqliteFileStorage(`${path}-typescript`),
      server: { urls: [url] },
      startOffline: true,
      reducerVersion,
      reduce: createReducer(reducerVersion),
      rebase,
      skipEvent: () => true,
      onOutcome: (outcome) => outcomes.push(outcome),
    });
    // A rebuild from the retained events runs in the background.
    for await (const { isViewOutdated } of store.changes({ signal: AbortSignal.timeout(60_000) }))
      if (!isViewOutdated) break;
  }
  if (name === "recover") {
    store.goOnline();
    await store.waitUntilSynced({ signal: AbortSignal.timeout(60_000) }).catch(() => {});
    store.goOffline();
    await store.recover();
  }
  let errorCode = "";
  try {
    if (name === "commit") await store.commitAll(events);
    if (name === "commit-atomic") await store.commitAtomic(events);
  } catch (error) {
    errorCode = error instanceof LinealError ? error.code : String(error);
  }
  if (name === "sync") {
    store.goOnline();
    await store.waitUntilSynced({ signal: AbortSignal.timeout(60_000) });
    store.goOffline();
  }
  /** @param {import("@lineal/client").View} view */
  const listEntries = (view) => view.scan("").map(([key, value]) => ({ key: encodeKey(key), value }));
  const observation = {
    ...store.getStatus(),
    errorCode,
    view: store.query(listEntries),
    confirmedView: store.queryConfirmed(listEntries),
    messages: (await store.readPage({ includePending: true, limit: 10_000 })).messages,
    outcomes: outcomes.splice(0),
  };
  console.log(JSON.stringify(observation));
}
await store?.close();
