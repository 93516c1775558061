// No schema, conflict or upgrade leaves a wrong state or keeps pending events from the server.
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { gunzipSync } from "node:zlib";
import type { Adapter, SqliteDb } from "@livestore/common";
import { State, type Store } from "@livestore/livestore";
import { Effect, Stream } from "@livestore/utils/effect";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, LINEAL_PATH, TestNode } from "../../client/test/support/server.js";
import { createStoreId } from "./support/device.js";
import {
  createArgs,
  describeLog,
  OFFLINE_URL,
  openRouteDevice,
  type RouteDeviceOptions,
} from "./support/route-device.js";
import { type Args, createSchema, type EventName } from "./support/routes.js";

const { integer, table, text } = State.SQLite;
const extraTables = [table({ name: "tags", columns: { name: text({ primaryKey: true }) } })];

let node: TestNode;
beforeAll(async () => {
  node = await TestNode.start();
});
afterAll(() => node?.destroy());

function createDirectory(): string {
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  return directory;
}

function pushRemoteEvent(storeId: string, name: EventName, args: object) {
  return node.seed(storeId, 1, () => JSON.stringify(args), name);
}

async function commitOffline(storeId: string, options: RouteDeviceOptions, ...events: [EventName, Args][]) {
  const device = await openRouteDevice(storeId, { url: OFFLINE_URL, ...options });
  for (const [name, args] of events) device.commit(name, args);
  await device.waitUntilStored();
  await device.close();
}

/** Makes the session's pull wait for latch. */
function delayPull(adapter: Adapter, latch: Effect.Latch): Adapter {
  return (options) =>
    Effect.tap(adapter(options), ({ leaderThread: { events } }) => {
      const { pull } = events;
      events.pull = (options) => Stream.unwrap(Effect.as(latch.await, pull(options)));
    });
}

async function readTags(store: Store, lastTag: string): Promise<string[]> {
  const tags: string[] = [];
  for await (const { args } of store.events()) if (tags[tags.push((args as Args).tag) - 1] === lastTag) break;
  return tags;
}

test.each([
  ["CREATE TABLE t (a)", "no primary key"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY AUTOINCREMENT)", "an autoIncrement column"],
  ["CREATE TABLE t (a TEXT PRIMARY KEY)", "a nullable primary key"],
  ["CREATE TABLE t (a TEXT NOT NULL, b INTEGER, PRIMARY KEY (a, b))", "a nullable primary key"],
  ["CREATE TABLE t (a TEXT NOT NULL COLLATE NOCASE PRIMARY KEY)", "a primary key with a collation"],
  ["CREATE TABLE t (a TEXT NOT NULL COLLATE NOCASE, PRIMARY KEY (a COLLATE BINARY))", "a primary key with a collation"],
  ["CREATE TABLE t (a REAL PRIMARY KEY) STRICT", "a primary key that can hold a real"],
  ["CREATE TABLE t (a BLOB NOT NULL PRIMARY KEY)", "a primary key that can hold a real"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY, b UNIQUE)", "a UNIQUE constraint"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY, b REFERENCES stops ON DELETE CASCADE)", "a foreign key with an action"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY, b REFERENCES stops ON UPDATE SET NULL)", "a foreign key with an action"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY, b REFERENCES stops (position))", "a foreign key to a unique index"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY, b REFERENCES t DEFERRABLE INITIALLY DEFERRED)", "a deferred foreign key"],
  ["CREATE TABLE t (a INTEGER PRIMARY KEY ON CONFLICT ROLLBACK)", "a constraint with ON CONFLICT ROLLBACK"],
  ["CREATE TEMPORARY TABLE t (a INTEGER PRIMARY KEY)", "temporary"],
  ["CREATE VIRTUAL TABLE t USING bytecode", "a virtual table"],
  ["CREATE TRIGGER r AFTER DELETE ON stops BEGIN SELECT 1; END", 'the trigger "r"'],
  ["CREATE TEMPORARY TRIGGER r AFTER DELETE ON stops BEGIN SELECT 1; END", 'the trigger "r"'],
])("the opening fails after %s", async (sql, problem) => {
  // This build of SQLite has no module with which to create a virtual table.
  const statements = sql.includes("VIRTUAL")
    ? ["PRAGMA writable_schema = ON", `INSERT INTO sqlite_master VALUES ('table', 't', 't', 0, '${sql}')`]
    : [sql];
  const post = (database: SqliteDb) => {
    for (const statement of statements) database.execute(statement);
  };
  const opening = openRouteDevice(createStoreId(), { url: OFFLINE_URL, post });
  await expect(opening.then(() => "opened")).rejects.toThrow(
    new RegExp(`exactly: table "(t|stops)" (has|is) ${problem}; `),
  );
});

test("the opening names each refused table of the schema, and unknownEventHandling", async () => {
  const extraTables = [
    table({ name: "first", columns: { name: text() } }),
    table({ name: "second", columns: { id: integer({ primaryKey: true, autoIncrement: true }) } }),
  ];
  const schema = { ...createSchema({ extraTables }), unknownEventHandling: { strategy: "fail" } } as const;
  const opening = openRouteDevice(createStoreId(), { url: OFFLINE_URL, schema });
  await expect(opening.then(() => "opened")).rejects.toThrow(
    /"first" has no primary key.*"second" has an autoIncrement.*"fail" stops/,
  );
});

test("a materializer that creates a trigger shuts the store down", async () => {
  const schema = createSchema();
  schema.state.materializers.set("visitsCleared", () => "CREATE TRIGGER r AFTER DELETE ON stops BEGIN SELECT 1; END");
  const device = await openRouteDevice(createStoreId(), { url: OFFLINE_URL, schema });
  device.commit("visitsCleared", createArgs("a"));
  await expect.poll(() => String(device.errors)).toContain('has the trigger "r"');
});

test.each([
  { cause: "a table", refused: { extraTables: [table({ name: "tags", columns: { name: text() } })] } },
  {
    cause: "a hook",
    refused: { post: (db: SqliteDb) => db.execute("CREATE TRIGGER r AFTER DELETE ON stops BEGIN SELECT 1; END") },
  },
])("an app that was refused because of $cause pushes its pending events once corrected", async ({ refused }) => {
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
  await commitOffline(storeId, { directory, url: undefined, ...refused }, ["stopAdded", createArgs("a")]);
  for (let index = 0; index < 2; index++) {
    await expect(openRouteDevice(storeId, { directory, url, ...refused }).then(() => "opened")).rejects.toThrow(
      "Pending events are kept",
    );
  }
  const device = await openRouteDevice(storeId, { directory, url });
  await device.waitForHead(1);
  expect([await describeLog(storeId, url), device.readRows("stops")]).toEqual([["stopAdded a"], ["a:1"]]);
});

test("the rebase of a swap in a unique index equals a replay", async () => {
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
  const additions = [createArgs("a", "a", 1), createArgs("b", "b", 2)].map(
    (args) => ["stopAdded", args] as [EventName, Args],
  );
  await commitOffline(storeId, { directory }, ...additions);
  const first = await openRouteDevice(storeId, { directory, url });
  await first.waitForHead(2);
  await first.close();
  await commitOffline(storeId, { directory }, ["stopsSwapped", createArgs("swap")]);
  await pushRemoteEvent(storeId, "stopAdded", createArgs("c", "c", 3));
  for (let index = 0; index < 2; index++) {
    const device = await openRouteDevice(storeId, { directory, url });
    await device.waitForHead(4);
    expect(device.readRows("stops")).toEqual(["a:2", "b:1", "c:3"]);
    await device.close();
  }
});

test.each([false, true])(
  "a pending event that fails in a rebase blocks no other, usesWorker=%s",
  async (usesWorker) => {
    const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
    const [duplicate, later] = [createArgs("duplicate", "p", 2), createArgs("later", "q", 3)];
    await commitOffline(storeId, { directory }, ["stopAdded", duplicate], ["stopAdded", later]);
    await pushRemoteEvent(storeId, "stopAdded", createArgs("remote", "p", 1));
    const device = await openRouteDevice(storeId, { directory, url, usesWorker });
    await device.waitForHead(3);
    const expectedLog = ["stopAdded remote", "lineal/failed/stopAdded duplicate", "stopAdded later"];
    expect(await describeLog(storeId, url)).toEqual(expectedLog);
    expect(device.errors).toMatchObject(usesWorker ? [] : [{ code: "reducer" }]);
    const expectedState = [["p:1", "q:3"], ["1:remote", "2:later"], [], []];
    expect(device.readState()).toEqual(expectedState);
    await device.close();

    for (const options of [{ directory, extraTables }, { clientId: "b" }]) {
      const other = await openRouteDevice(storeId, { url, ...options });
      await other.waitForHead(3);
      expect([other.readState(), other.errors]).toEqual([expectedState, []]);
      expect(await readTags(other.store, "later")).toEqual(["remote", "later"]);
    }
  },
);

test.each([
  "INSERT OR ROLLBACK INTO stops VALUES ($id, $first)",
  "insert or /* ' */ rollback into stops values ($id, $first)",
  "INSERT INTO stops VALUES ('new', $first); UPDATE OR ROLLBACK stops SET id = $id WHERE id = 'new'",
])("a conflict in %s blocks no later event", async (template) => {
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
  const [schema, rebuiltSchema] = [createSchema(), createSchema({ extraTables })];
  for (const { state } of [schema, rebuiltSchema]) {
    state.materializers.set("stopAdded", ({ id, first }: Args) => {
      const statements = template.replace("$id", `'${id}'`).replace("$first", `${first}`).split("; ");
      return statements.map((sql) => ({ sql, bindValues: {}, writeTables: new Set(["stops"]) }));
    });
  }
  const [duplicate, later] = [createArgs("duplicate", "p", 2), createArgs("later", "INSERT OR ROLLBACK", 3)];
  await commitOffline(storeId, { directory, schema }, ["stopAdded", duplicate], ["stopAdded", later]);
  await pushRemoteEvent(storeId, "stopAdded", createArgs("remote", "p", 1));
  const device = await openRouteDevice(storeId, { directory, url, schema });
  await device.waitForHead(3);
  const expectedLog = ["stopAdded remote", "lineal/failed/stopAdded duplicate", "stopAdded later"];
  expect(await describeLog(storeId, url)).toEqual(expectedLog);
  expect(device.readRows("stops")).toEqual(["INSERT OR ROLLBACK:3", "p:1"]);
  await device.close();

  // A rebuild runs each confirmed event with the replaced keyword, and must not change the literal.
  const rebuilt = await openRouteDevice(storeId, { directory, url, schema: rebuiltSchema });
  expect(rebuilt.readRows("stops")).toEqual(["INSERT OR ROLLBACK:3", "p:1"]);
});

test("a materializer that writes through query is refused, and the corrected app pushes its pending events", async () => {
  const [storeId, directory, { url }, schema] = [createStoreId(), createDirectory(), node, createSchema()];
  schema.state.materializers.set("stopAdded", ({ id, first }: Args, { query }) => {
    query({ query: "SELECT replace('INSERT', 'a', 'b') AS updated -- DELETE", bindValues: {} });
    if (first > 1) query({ query: `INSERT INTO stops VALUES ('${id}', ${first}) RETURNING id`, bindValues: {} });
    return `INSERT INTO stops VALUES ('${id}', ${first})`;
  });
  const [duplicate, later] = [createArgs("duplicate", "p", 2), createArgs("later", "q", 3)];
  await commitOffline(storeId, { directory }, ["stopAdded", duplicate], ["stopAdded", later]);
  await pushRemoteEvent(storeId, "stopAdded", createArgs("remote", "p", 1));
  const refused = await openRouteDevice(storeId, { directory, url, schema });
  await expect.poll(() => String(refused.errors), { timeout: 20_000 }).toContain('"stopAdded" writes through query');
  await Promise.allSettled([refused.close()]);

  const corrected = await openRouteDevice(storeId, { directory, url });
  await corrected.waitForHead(3);
  const expectedLog = ["stopAdded remote", "lineal/failed/stopAdded duplicate", "stopAdded later"];
  expect([await describeLog(storeId, url), corrected.readRows("stops")]).toEqual([expectedLog, ["p:1", "q:3"]]);
});

test("a commit that fails in the session's rebase blocks no other, also during boot", async () => {
  const [storeId, { url }] = [createStoreId(), node];
  const pull = Effect.unsafeMakeLatch();
  // The leader applies the page before the commits, and the session after them.
  const wrapAdapter = (adapter: Adapter) => delayPull(adapter, pull);
  const boot = async (store: Store) => {
    await pushRemoteEvent(storeId, "stopAdded", createArgs("remote", "p", 1));
    await expect.poll(async () => (await store._dev.syncStates()).leader.upstreamHead.global).toBe(1);
    store.commit({ name: "stopAdded", args: createArgs("duplicate", "p", 2) });
    store.commit({ name: "draftAdded", args: createArgs("draft", "p") });
    store.commit({ name: "stopAdded", args: createArgs("later", "q", 3) });
    store.commit({ name: "visitsCleared", args: createArgs("count") });
    pull.unsafeOpen();
    await expect.poll(() => store.syncStatus().pendingCount).toBe(0);
  };
  // The rebase changes this statement, which LiveStore's development build must not take for a side effect.
  const schema = createSchema();
  schema.state.materializers.set("visitsCleared", (_, { query }) => {
    const rows = query({ query: "SELECT tag FROM history", bindValues: {} });
    return `UPDATE history SET tag = '${JSON.stringify(rows)}'`;
  });
  const device = await openRouteDevice(storeId, { url, boot, wrapAdapter, schema });
  await device.waitForHead(4);
  const expectedLog = [
    "stopAdded remote",
    "lineal/failed/stopAdded duplicate",
    "stopAdded later",
    "visitsCleared count",
  ];
  expect(await describeLog(storeId, url)).toEqual(expectedLog);
  expect([device.readRows("stops"), device.errors]).toMatchObject([["p:1", "q:3"], [{ code: "reducer" }]]);
});

test("a session's only commit applies again after it has failed in an earlier rebase", async () => {
  const [storeId, { url }] = [createStoreId(), node];
  const pull = Effect.unsafeMakeLatch();
  // The leader applies both pages before the commit, and the session after it.
  const device = await openRouteDevice(storeId, { url, wrapAdapter: (adapter) => delayPull(adapter, pull) });
  for (const [index, name] of (["stopAdded", "stopRemoved"] as const).entries()) {
    await pushRemoteEvent(storeId, name, createArgs("remote", "p"));
    await expect.poll(async () => (await device.store._dev.syncStates()).leader.upstreamHead.global).toBe(index + 1);
  }
  device.commit("stopAdded", createArgs("local", "p"));
  pull.unsafeOpen();
  await device.waitForHead(3);
  expect((await describeLog(storeId, url)).at(-1)).toBe("stopAdded local");
  expect(device.readRows("stops")).toEqual(["p:1"]);
});

test.each([
  {},
  // This version of the app ignores the remote event, so its copy of the pending event does not fail.
  { omittedType: "stopReplaced" } as const,
])("a restored local log does not repeat a failed event, with %j", async (copyOptions) => {
  const [storeId, directory, copy, { url }] = [createStoreId(), createDirectory(), createDirectory(), node];
  const [duplicate, later] = [createArgs("duplicate", "p", 2), createArgs("later", "q", 3)];
  await commitOffline(storeId, { directory }, ["stopAdded", duplicate], ["stopAdded", later]);
  cpSync(directory, copy, { recursive: true });
  await pushRemoteEvent(storeId, "stopReplaced", createArgs("remote", "p", 1));
  const original = await openRouteDevice(storeId, { directory, url });
  await original.waitForHead(3);
  await original.close();

  const restored = await openRouteDevice(storeId, { directory: copy, url, ...copyOptions });
  await restored.waitForHead(3);
  restored.commit("visitsCleared", createArgs("last"));
  await restored.waitForHead(4);
  const expectedLog = [
    "stopReplaced remote",
    "lineal/failed/stopAdded duplicate",
    "stopAdded later",
    "visitsCleared last",
  ];
  expect(await describeLog(storeId, url)).toEqual(expectedLog);
  expect(String(restored.readRows("history"))).not.toContain("duplicate");
});

test("a restored local log does not repeat an event that was stored without a nonce", async () => {
  const [storeId, directory, copy, { url }] = [createStoreId(), createDirectory(), createDirectory(), node];
  await commitOffline(storeId, { directory, url: undefined }, ["visitsCleared", createArgs("old")]);
  cpSync(directory, copy, { recursive: true });
  await pushRemoteEvent(storeId, "visitsCleared", createArgs("remote"));
  for (const [index, path] of [directory, copy].entries()) {
    const device = await openRouteDevice(storeId, { directory: path, url });
    device.commit("visitsCleared", createArgs(`new${index}`));
    await expect.poll(() => describeLog(storeId, url)).toContain(`visitsCleared new${index}`);
    await device.close();
  }
  expect(await describeLog(storeId, url)).toEqual(
    ["remote", "old", "new0", "new1"].map((tag) => `visitsCleared ${tag}`),
  );
});

test.each([
  { changesTables: true, markTime: "before the pull" },
  { changesTables: true, markTime: "after the pull" },
  { changesTables: false, markTime: "after the upgrade" },
  { changesTables: true, markTime: "before the pull", isAsynchronous: true },
])("a later version applies the valid events that were unknown, with %j", async (parameters) => {
  const { changesTables, markTime, isAsynchronous } = parameters;
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
  await pushRemoteEvent(storeId, "stopAdded", { tag: "malformed" });
  await pushRemoteEvent(storeId, "stopAdded", createArgs("valid", "p"));
  await pushRemoteEvent(storeId, "stopAdded", createArgs("duplicate", "p"));
  await pushRemoteEvent(storeId, "stopAdded", createArgs("marked", "q", 2));
  const markEvents = (time: string) => {
    for (const seq of time === markTime ? ["1", "3", "4"] : []) {
      execFileSync(LINEAL_PATH, ["admin", "mark-event", storeId, seq, "--yes", `--url=${url}`]);
    }
  };
  const oldOptions = { directory, url, omittedType: "stopAdded" } as const;
  const runApp = async (options: RouteDeviceOptions, headSeq: number) => {
    const device = await openRouteDevice(storeId, options);
    device.commit("visitsCleared", createArgs(`own${headSeq}`));
    await device.waitForHead(headSeq);
    const result = { tags: device.readRows("history"), errors: device.errors.map(String) };
    await device.close();
    return result;
  };
  markEvents("before the pull");
  await runApp(oldOptions, 5);
  markEvents("after the pull");
  await runApp(oldOptions, 6);

  const post = isAsynchronous ? () => sleep(1) : undefined;
  const options = { directory, url, post, extraTables: changesTables ? extraTables : [] };
  if (isAsynchronous) await expect(runApp(options, 7)).rejects.toThrow("open the store again");
  expect(await runApp(options, 7)).toEqual({
    tags: ["1:valid", "2:marked", "3:own5", "4:own6", "5:own7"],
    errors: [1, 3].map((seq) => expect.stringContaining(`lacks event ${seq},`)),
  });
  markEvents("after the upgrade");
  await runApp(options, 8);
  const device = await openRouteDevice(storeId, options);
  expect([device.errors, await readTags(device.store, "own5")]).toEqual([[], ["valid", "marked", "own5"]]);
});

test("a later version's rebuild can depend on an event that was unknown", async () => {
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
  await pushRemoteEvent(storeId, "stopAdded", createArgs("stop", "p"));
  await pushRemoteEvent(storeId, "stopVisited", createArgs("visit", "p"));
  const schema = createSchema({ omittedType: "stopAdded" });
  schema.state.materializers.set("stopVisited", () => []);
  const old = await openRouteDevice(storeId, { directory, url, schema });
  await old.waitForHead(2);
  await old.close();
  const upgraded = await openRouteDevice(storeId, { directory, url, extraTables });
  expect([upgraded.readRows("history"), upgraded.errors]).toEqual([["1:stop", "2:visit"], []]);
});

test.each<{ name: string; versions: RouteDeviceOptions[] }>([
  { name: "returns to earlier tables", versions: [{ omittedType: "stopAdded" }, { extraTables }, {}] },
  {
    name: "restores a type that the state was built without",
    versions: [{}, { extraTables, omittedType: "stopAdded" }, { extraTables }],
  },
])("a version that $name has every event", async ({ versions }) => {
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), node];
  await pushRemoteEvent(storeId, "stopAdded", createArgs("p"));
  for (const tag of ["first", "second"]) await pushRemoteEvent(storeId, "visitsCleared", createArgs(tag));
  for (const options of versions) {
    const device = await openRouteDevice(storeId, { ...options, directory, url });
    await device.waitForHead(3);
    expect(device.readRows("stops")).toEqual(options.omittedType ? [] : ["p:1"]);
    await device.close();
  }
});

test("a store keeps syncing after a restore, when a node refuses sequence numbers", async () => {
  const [storeId, directory, backup] = [createStoreId(), createDirectory(), join(createDirectory(), "backup")];
  const [original, restored] = await Promise.all([TestNode.start(), TestNode.start()]);
  onTestFinished(async () => void (await Promise.all([original.destroy(), restored.destroy()])));
  const first = await openRouteDevice(storeId, { directory, url: original.url });
  first.commit("visitsCleared", createArgs("saved"));
  await first.waitForHead(1);
  await first.close();
  await commitOffline(storeId, { directory }, ["visitsCleared", createArgs("pending")]);
  execFileSync(LINEAL_PATH, ["backup", backup, `--url=${original.url}`], { stdio: "pipe" });
  execFileSync(LINEAL_PATH, ["restore", backup, `--url=${restored.url}`], { stdio: "pipe" });

  const { url } = restored;
  const devices = [
    await openRouteDevice(storeId, { directory, url }),
    await openRouteDevice(storeId, { clientId: "b", url }),
  ];
  for (let index = 0; index < 60; index++) {
    for (const device of devices) device.commit("visitsCleared", createArgs(`${device.store.clientId}${index}`));
    await sleep(index % 5);
  }
  for (const device of devices) await device.waitForHead(122);
  expect(devices.flatMap(({ errors }) => errors)).toEqual([]);
  expect(await (await fetch(`${url}/v1/stores/${storeId}/events?after_seq=2`)).text()).toContain("cursor_required");
});

test("a store of commit 02d9d12f opens with the state of a replay, and pushes its pending events", async () => {
  const [storeId, directory, { url }, fixture] = ["route", createDirectory(), node, "testdata/02d9d12f"];
  mkdirSync(join(directory, storeId));
  for (const name of readdirSync(fixture).filter((name) => name.endsWith(".db.gz"))) {
    writeFileSync(join(directory, storeId, name.slice(0, -3)), gunzipSync(readFileSync(join(fixture, name))));
  }
  for (const [index, { client_id, ...event }] of JSON.parse(
    readFileSync(join(fixture, "log.json"), "utf8"),
  ).entries()) {
    const body = JSON.stringify({ client_id, base_seq: index, events: [event] });
    const headers = { "content-type": "application/json" };
    expect((await fetch(`${url}/v1/stores/${storeId}/events`, { method: "POST", headers, body })).status).toBe(200);
  }
  const alone = await openRouteDevice(storeId, { directory });
  expect(alone.readRows("stops")).toEqual(["a:1", "b:2", "c:3", "d:4"]);
  await alone.close();

  await pushRemoteEvent(storeId, "visitsCleared", createArgs("remote"));
  const device = await openRouteDevice(storeId, { directory, url });
  expect(device.readRows("stops")).toEqual(["a:2", "b:1", "c:3", "d:4"]);
  await device.waitForHead(7);
  expect((await describeLog(storeId, url)).slice(5)).toEqual(["visitsCleared remote", "stopAdded d"]);
  expect(device.readRows("history")).toEqual(["1:a", "2:b", "3:c", "4:swap", "5:unknown", "6:remote", "7:d"]);
  expect([device.database.select("SELECT id FROM drafts"), device.errors]).toEqual([[{ id: "a" }], []]);
});
