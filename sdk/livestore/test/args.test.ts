// Each device gets the args that the author's materializer got.
import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
// @ts-expect-error The types are those of Node.js 20, but this package runs its tests on Node.js 24.
import { DatabaseSync } from "node:sqlite";
import { Events, makeSchema, Schema, SessionIdSymbol, State, type Store } from "@livestore/livestore";
import { afterAll, beforeAll, expect, test } from "vitest";
import { expectFailure } from "../../client/test/support/known-bug.js";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import { createStoreId } from "./support/device.js";
import { OFFLINE_URL, openRouteDevice, type RouteDeviceOptions, readLog } from "./support/route-device.js";

const { clientDocument, table, text } = State.SQLite;
const rows = table({ name: "rows", columns: { json: text({ primaryKey: true }) } });
const filter = clientDocument({
  name: "filter",
  schema: Schema.Struct({ text: Schema.String }),
  default: { id: SessionIdSymbol, value: { text: "" } },
});
const events = [
  Events.synced({ name: "assigned", schema: Schema.NullOr(Schema.String) }),
  Events.synced({ name: "measured", schema: Schema.Struct({ value: Schema.Number }) }),
  Events.synced({ name: "dated", schema: Schema.Struct({ date: Schema.Date, note: Schema.optional(Schema.String) }) }),
  Events.synced({ name: "valueSet", schema: Schema.Any }),
  Events.clientOnly({ name: "selected", schema: Schema.Any }),
  Events.synced({ name: "cleared", schema: Schema.Void }),
  Events.synced({ name: "patched", schema: Schema.Struct({ note: Schema.optional(Schema.String) }) }),
];

function createSchema(extraTables: State.SQLite.TableDef.Any[] = []) {
  const insertRow = (args: unknown) => rows.insert({ json: String(JSON.stringify(args)) });
  const materializers = {
    ...Object.fromEntries(events.map(({ name }) => [name, insertRow])),
    cleared: () => insertRow("cleared"),
    patched: (patch: object) => insertRow({ note: "old", ...patch }),
  };
  const state = State.SQLite.makeState({ tables: [rows, filter, ...extraTables], materializers });
  return makeSchema({ events, state });
}

let node: TestNode;
let directory: string;
beforeAll(async () => {
  directory = createTemporaryDirectory();
  node = await TestNode.start();
});
afterAll(async () => {
  await node?.destroy();
  rmSync(directory, { recursive: true, force: true });
});

function openDevice(storeId: string, options: RouteDeviceOptions = {}) {
  return openRouteDevice(storeId, { schema: createSchema(), directory, url: node.url, ...options });
}

function readRows(store: Store): readonly string[] {
  return store.query(rows.select("json"));
}

async function readLoggedEvents(storeId: string): Promise<unknown[]> {
  return (await readLog(storeId, node.url)).map(({ name, args }) => [name, args]);
}

function executeSql(storeId: string, fileNamePattern: RegExp, sql: string): void {
  const fileName = readdirSync(join(directory, storeId)).find((name) => fileNamePattern.test(name));
  const database = new DatabaseSync(join(directory, storeId, fileName as string));
  database.exec(sql);
  database.close();
}

/** Changes the local log of a closed store to one that 0.4.0 has written. assignments is a SET clause. */
function downgradeLog(storeId: string, assignments: string): void {
  executeSql(storeId, /^eventlog.*\.db$/, `UPDATE eventlog SET ${assignments}; DROP TABLE IF EXISTS __lineal_flags`);
}

test("commit throws for args that JSON would change, and the store continues", async () => {
  const storeId = createStoreId();
  const { store, waitForHead } = await openDevice(storeId);
  const valid = { name: "dated", args: { date: new Date(0), note: undefined } };
  const values = [NaN, -Infinity, [undefined], new Date(0), new Uint8Array(1), new Map(), 1n, () => {}];
  for (const value of values) {
    expect(() => store.commit(valid, { name: "valueSet", args: { nested: { value } } })).toThrow(
      /event "valueSet".*at key "(value|0)"/,
    );
  }
  expect(() => store.commit({ name: "valueSet", args: undefined })).toThrow("Schema.Void");
  expect(() => store.commit({ name: "measured", args: { value: NaN } })).toThrow('NaN at key "value"');
  store.commit(valid, filter.set({ text: "a" }));
  await waitForHead(1);
  const args = { date: new Date(0).toISOString() };
  expect([await readLoggedEvents(storeId), readRows(store)]).toEqual([[["dated", args]], [JSON.stringify(args)]]);
});

test.each(["measured", "valueSet"])("a commit of NaN in %s during boot throws, and is not stored", async (name) => {
  const storeId = createStoreId();
  const boot = async (store: Store) => store.commit({ name, args: { value: NaN } });
  // A failed assertion would run out of memory while it prints the device.
  expect(await openDevice(storeId, { boot }).then(() => "opened", String)).toContain('NaN at key "value"');
  const second = await openDevice(storeId);
  second.store.commit({ name: "assigned", args: "ann" });
  await second.waitForHead(1);
  expect(await readLoggedEvents(storeId)).toEqual([["assigned", "ann"]]);
});

test("null args survive a restart and a change of tables", async () => {
  const storeId = createStoreId();
  const first = await openDevice(storeId, { url: OFFLINE_URL });
  first.store.commit({ name: "valueSet", args: null });
  await first.close();
  const second = await openDevice(storeId);
  await second.waitForHead(1);
  await second.close();
  expect(await readLoggedEvents(storeId)).toEqual([["valueSet", null]]);

  const tags = table({ name: "tags", columns: { name: text({ primaryKey: true }) } });
  for (const schema of [createSchema(), createSchema([tags])]) {
    const reader = await openDevice(storeId, { clientId: "b", directory: join(directory, "reader"), schema });
    await reader.waitForHead(1);
    expect(readRows(reader.store)).toEqual(["null"]);
    await reader.close();
  }
});

test("pending args that 0.4.0 has changed are restored or pushed as failed", async () => {
  const storeId = createStoreId();
  const first = await openDevice(storeId, { url: OFFLINE_URL });
  first.store.commit({ name: "assigned", args: null }, { name: "measured", args: { value: 1 } });
  await first.close();
  downgradeLog(storeId, `argsJson = iif(name = 'assigned', '{}', '{"value":null}')`);

  const second = await openDevice(storeId);
  await second.waitForHead(2);
  expect(await readLoggedEvents(storeId)).toEqual([
    ["assigned", null],
    ["lineal/failed/measured", { value: null }],
  ]);
  expect([readRows(second.store), second.errors]).toMatchObject([["null"], [{ code: "reducer" }]]);
});

test.each([
  { name: "accepts null and {}", eventName: "valueSet", assignments: "argsJson = '{}'" },
  { name: "has changed", eventName: "assigned", assignments: "argsJson = '{}', schemaHash = 1" },
])("the upgrade from 0.4.0 keeps the state of null args whose schema $name", async ({ eventName, assignments }) => {
  const storeId = createStoreId();
  const first = await openDevice(storeId);
  first.store.commit({ name: eventName, args: null });
  await first.waitForHead(1);
  await first.close();
  downgradeLog(storeId, assignments);
  for (let startCount = 0; startCount < 2; startCount++) {
    const device = await openDevice(storeId);
    expect([readRows(device.store), device.errors]).toEqual([["null"], []]);
    await device.close();
  }
});

test.each([
  { name: "after a confirmed event", url: undefined },
  { name: "after a pending event", url: OFFLINE_URL },
])("the upgrade from 0.4.0 keeps the state of client-only null args $name", async ({ url = node.url }) => {
  const storeId = createStoreId();
  const first = await openDevice(storeId, { url });
  first.store.commit({ name: "assigned", args: "ann" }, { name: "selected", args: null });
  if (url === node.url) await first.waitForHead(1);
  await first.close();
  downgradeLog(storeId, "argsJson = replace(argsJson, 'null', '{}')");
  for (let startCount = 0; startCount < 2; startCount++) {
    const device = await openDevice(storeId);
    await device.waitForHead(1);
    expect([[...readRows(device.store)].sort(), device.errors]).toEqual([['"ann"', "null"], []]);
    await device.close();
  }
});

/** Commits eventName with null as 0.4.0 does, starts once, and returns the device of a start with another table. */
async function changeTablesAfterUpgrade(eventName: string) {
  const storeId = createStoreId();
  const first = await openDevice(storeId);
  first.store.commit({ name: "assigned", args: "ann" }, { name: eventName, args: null });
  await first.waitForHead(eventName === "selected" ? 1 : 2);
  await first.close();
  downgradeLog(storeId, "argsJson = replace(argsJson, 'null', '{}')");
  await (await openDevice(storeId)).close();
  const tags = table({ name: "tags", columns: { name: text({ primaryKey: true }) } });
  return openDevice(storeId, { schema: createSchema([tags]) });
}

test.each(["valueSet", "selected"])("a rebuild from {} that may stand for null in %s is reported", async (name) => {
  const { errors } = await changeTablesAfterUpgrade(name);
  expect(errors).toMatchObject([{ code: "storage", message: expect.stringContaining(`["${name}"]`) }]);
});

expectFailure("K658", "a rebuild replays the null args that 0.4.0 has stored", /'\{\}'/, async () => {
  const { store } = await changeTablesAfterUpgrade("valueSet");
  expect([...readRows(store)].sort()).toEqual(['"ann"', "null"]);
});

test("a rebuild from {} that the current release has stored is not reported", async () => {
  const storeId = createStoreId();
  const first = await openDevice(storeId);
  first.store.commit({ name: "valueSet", args: {} });
  await first.waitForHead(1);
  await first.close();
  executeSql(storeId, /^state.*\.db$/, "DELETE FROM rows; DROP TABLE __lineal_flags");
  const { store, errors } = await openDevice(storeId);
  expect([readRows(store), errors]).toEqual([["{}"], []]);
});

test("the upgrade from 0.4.0 rebuilds a state that lacks an event if the local log has exact args", async () => {
  const storeId = createStoreId();
  const first = await openDevice(storeId);
  first.store.commit(
    { name: "assigned", args: null },
    { name: "patched", args: {} },
    { name: "cleared", args: undefined },
  );
  await first.waitForHead(3);
  await first.close();
  downgradeLog(storeId, "argsJson = '{}'");
  executeSql(storeId, /^state.*\.db$/, "DELETE FROM rows");
  const { store, errors } = await openDevice(storeId);
  expect([[...readRows(store)].sort(), errors]).toEqual([['"cleared"', "null", '{"note":"old"}'], []]);
});

test("the author's materializer does not get a property that is undefined", async () => {
  const storeId = createStoreId();
  const expectedRows = ['{"note":"old"}'];
  const author = await openDevice(storeId);
  author.store.commit({ name: "patched", args: Object.freeze({ note: undefined }) });
  expect(readRows(author.store)).toEqual(expectedRows);
  await author.waitForHead(1);
  await author.close();
  for (const options of [{}, { clientId: "b", directory: join(directory, "reader") }]) {
    const device = await openDevice(storeId, options);
    await device.waitForHead(1);
    expect(readRows(device.store)).toEqual(expectedRows);
  }
});

test("a commit during boot omits a property that is undefined", async () => {
  const boot = async (store: Store) => store.commit({ name: "patched", args: { note: undefined } });
  const { store } = await openDevice(createStoreId(), { boot });
  expect(readRows(store)).toEqual(['{"note":"old"}']);
});
