import { inspect } from "node:util";
import { runInNewContext } from "node:vm";
import { expect, onTestFinished, test } from "vitest";
import { parseJson } from "../src/eventlog/json.js";
import {
  drop,
  type Json,
  keep,
  type LogEvent,
  memoryStorage,
  openStore,
  replace,
  type StoreOptions,
  type Transaction,
} from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { normalizeValue } from "../src/syncstate/values.js";
import { createTemporaryPath, readServerLog, shareNode, startProxy } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

async function openUntyped(options: Partial<StoreOptions>) {
  const store = await openStore({ storeId: createStoreId(), storage: memoryStorage(), ...options });
  onTestFinished(() => store.close());
  return store;
}

test("scan orders stored and pending keys by code point", async () => {
  const keys = ["", "\0", "a", "a\0", "\ud7ff", "\ud83d", "\ud83da", "\ud83d\uff21", "\ude00", "\uff21", "😀", "😀a"];
  for (const storedKeys of [[], keys, keys.filter((_, index) => index % 2)]) {
    const store = await openUntyped({
      start: { view: storedKeys.toReversed().map((key) => [key, 0]) },
      reduce: (transaction, { data }) => transaction.set(data as string, 0),
    });
    const pendingKeys = keys.filter((key) => !storedKeys.includes(key)).reverse();
    await store.commitAll(pendingKeys.map((data) => ({ type: "set", data })));
    const scanKeys = (prefix: string) => store.query((view) => view.scan(prefix).map(([key]) => key));
    expect(scanKeys("")).toEqual(keys);
    expect(scanKeys("\ud83d")).toEqual(["\ud83d", "\ud83da", "\ud83d\uff21"]);
    expect(scanKeys("😀")).toEqual(["😀", "😀a"]);
  }
});

test("values that JSON changes are the same before and after a restart", async () => {
  let readCount = 0;
  const values = {
    undefinedMember: { kept: 1, omitted: undefined, list: [{ omitted: undefined }] },
    frozen: Object.freeze({ omitted: undefined, zero: -0 }),
    zero: -0,
    nullPrototype: Object.assign(Object.create(null), { kept: 1 }),
    inherited: Object.create(Object.assign(Object.create(null), { omitted: 1 })),
    symbolKey: { [Symbol("omitted")]: 1 },
    hiddenToJson: Object.defineProperty({ kept: 1 }, "toJSON", { value: () => 2 }),
    arrayWithProperties: /b/.exec("abc"),
    arraySubclass: class List extends Array {}.of(1),
    getter: Object.defineProperty({}, "count", { enumerable: true, get: () => readCount++ }),
    proxy: new Proxy({ kept: 1 }, {}),
    otherRealm: runInNewContext("({ list: [1] })"),
    prototypeKey: JSON.parse('{"__proto__":{"zero":-0}}'),
    "\ud800\0": "\udc00\0",
  };
  const options: Partial<StoreOptions> = {
    storeId: createStoreId(),
    storage: sqliteFileStorage(createTemporaryPath()),
    reduce(transaction, { data }) {
      for (const [key, value] of Object.entries({ ...values, data })) transaction.set(key, value as Json);
    },
  };
  const store = await openUntyped({ ...options, server: { urls: [getNode().url] } });
  const receipt = await store.commit({ type: "set", dataJson: '[-0,1e999,-1e-999,{"a":-1e999,"b":null}]' });
  expect(await receipt.wait()).toMatchObject({ kind: "confirmed" });
  await store.close();
  const reopened = await openUntyped(options);
  const [before, after] = [store, reopened].map((device) =>
    device.query((view) => inspect(view.scan(""), { depth: null, showHidden: true, showProxy: true })),
  );
  expect(before).toBe(after);
  expect(reopened.query((view) => view.get("undefinedMember"))).toStrictEqual({ kept: 1, list: [{}] });
  expect(reopened.query((view) => view.get("data"))).toEqual([0, Infinity, 0, { a: -Infinity, b: null }]);
});

test("a value that is not JSON data is refused, also inside a frozen object", () => {
  const cyclic: unknown[] = [];
  cyclic.push(cyclic);
  for (const value of [
    new Date(),
    new Map(),
    Object("text"),
    NaN,
    [NaN],
    1n,
    () => {},
    [undefined],
    Array(1),
    cyclic,
  ]) {
    expect(() => normalizeValue(value)).toThrow(TypeError);
    expect(() => normalizeValue(Object.freeze({ value }))).toThrow(TypeError);
  }
});

test("a payload is stored without a copy, unless JSON encoding changes it", () => {
  const payload = parseJson('{"lines":[{"count":0}],"note":null}');
  expect(normalizeValue(payload)).toBe(payload);
  expect(normalizeValue(parseJson('{"lines":[{"count":-0}]}'))).toStrictEqual({ lines: [{ count: 0 }] });
  expect(normalizeValue(parseJson('{"lines":[{"count":1e999}]}'))).toStrictEqual({ lines: [{ count: Infinity }] });
  const deepest = parseJson(`${'[{"a":'.repeat(500)}0${"}]".repeat(500)}`);
  expect(normalizeValue(deepest)).toBe(deepest);
  expect(() => normalizeValue([deepest])).toThrow("deeper than 1000 levels");
});

test("an update shares the unchanged parts of a value, whose depth still counts", () => {
  let value: Json = 0;
  for (let depth = 1; depth <= 1000; depth++) {
    const parent = normalizeValue([value]) as Json[];
    expect(parent[0]).toBe(value);
    value = parent;
  }
  expect(() => normalizeValue([value])).toThrow("deeper than 1000 levels");
});

/** Overwrites every member of value that is writable. */
function overwriteMembers(value: unknown): void {
  if (typeof value !== "object" || value === null) return;
  for (const [key, member] of Object.entries(value)) {
    overwriteMembers(member);
    Reflect.set(value, key, "overwritten");
  }
}

test("in-place changes have no effect", async () => {
  const store = await openUntyped({
    server: { urls: [getNode().url] },
    reduce(transaction, event) {
      overwriteMembers(event);
      const value = Object.freeze({ list: [event.data, event.conflictKeys] });
      transaction.set(event.type, value);
      overwriteMembers([value, transaction.get(event.type), transaction.scan("")]);
    },
    rebase(view, event) {
      overwriteMembers([event, view.scan("")]);
      return keep();
    },
    onConfirmed: overwriteMembers,
    onOutcome: overwriteMembers,
  });
  for (const type of ["first", "second"]) {
    const event = { type, data: { list: [1] }, conflictKeys: ["key"] };
    const expectedOutcome = { kind: "confirmed", isReplaced: false, event: structuredClone(event) };
    const committing = store.commit(event);
    overwriteMembers(event);
    const receipt = await committing;
    overwriteMembers([store.getPendingEvents(), store.query((view) => view.scan(""))]);
    expect(await receipt.wait()).toMatchObject(expectedOutcome);
    overwriteMembers([store.getRetainedEvents(), await store.readPage()]);
    expect(store.getRetainedEvents().at(-1)).toMatchObject(expectedOutcome.event);
  }
  expect(() => store.query((view) => (view as unknown as Transaction).delete("first"))).toThrow("read-only");
  const expected = { list: [{ list: [1] }, ["key"]] };
  expect(store.query((view) => Object.fromEntries(view.scan("")))).toEqual({ first: expected, second: expected });
});

test("a reducer gets only the sequence numbers that an event can have", async () => {
  const seqs = new Set<number>();
  const store = await openUntyped({
    server: { urls: [getNode().url] },
    reduce: (transaction) => void seqs.add(transaction.getSeq()),
  });
  const receipt = await store.commit({ type: "note", data: 1, conflictKeys: ["job"] });
  expect((await receipt.wait()).kind).toBe("confirmed");
  expect([...seqs].filter((seq) => seq > 0)).toEqual([1]);
  expect(() => store.query((view) => (view as unknown as Transaction).getSeq())).toThrow(
    "only during a call of reduce",
  );
});

test.each<[string, (event: LogEvent) => LogEvent]>([
  ["reads", (event) => event],
  ["spreads", (event) => ({ ...event })],
  ["serializes", (event) => JSON.parse(JSON.stringify(event))],
  ["clones", structuredClone],
])("a reducer that %s its event gets the log's seq, whatever the conflict keys", async (_, copyEvent) => {
  const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
  const store = await openUntyped({
    storeId,
    server: { urls: [proxy.url] },
    reduce(transaction, event) {
      if (event.type === "claim") transaction.set("claimSeq", copyEvent(event).seq);
    },
    rebase: (view, { type }) =>
      type === "claim" ? keep() : replace({ type, data: view.get("claimSeq") ?? null, conflictKeys: ["job"] }),
  });
  await store.waitUntilSynced();
  // The device predicts seq 1 for its claim, because it does not hear of this event.
  proxy.discardsDownstream = true;
  await getNode().seed(storeId, 1);
  await store.commitAll(["claim", "edit"].map((type) => ({ type, data: null, conflictKeys: ["job"] })));
  expect(await readServerLog(storeId, getNode().url)).toHaveLength(1);
  proxy.heal();
  await store.waitUntilSynced();
  expect((await readServerLog(storeId, getNode().url)).slice(1)).toMatchObject([{ type: "claim" }, { data: 2 }]);
});

test("conflict keys that miss a read are reported", async () => {
  const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
  const store = await openUntyped({
    storeId,
    server: { urls: [proxy.url] },
    reduce: (transaction, { type }) => transaction.set(type, true),
    rebase: (view) => (view.get("note") ? drop("too late") : keep()),
  });
  await store.waitUntilSynced();
  proxy.discardsDownstream = true;
  await getNode().seed(storeId, 1);
  const receipt = await store.commit({ type: "claim", data: 1, conflictKeys: ["job"] });
  await expect.poll(() => readServerLog(storeId, getNode().url)).toHaveLength(2);
  proxy.heal();
  expect(await receipt.wait()).toMatchObject({ kind: "confirmed", reason: expect.stringContaining("miss a read") });
  expect(store.getStatus().staleDecisionCount).toBe(1);
});
