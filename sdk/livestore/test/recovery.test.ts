// Stores that open the databases which a crash or an older release has left.
import { copyFileSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
// @ts-expect-error The types are those of Node.js 20, but this package runs its tests on Node.js 24.
import { DatabaseSync } from "node:sqlite";
import { setTimeout as sleep } from "node:timers/promises";
import type { SqliteDb } from "@livestore/common";
import { StoreInternalsSymbol } from "@livestore/livestore";
import { Effect } from "@livestore/utils/effect";
import { afterAll, beforeAll, expect, test } from "vitest";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import { setSnapshotLock } from "../src/snapshot-lock.js";
import {
  createEvent,
  createStoreId,
  createTexts,
  type DeviceOptions,
  events,
  openDevice,
  openProvider,
  readServerNotes,
  waitForShutdown,
} from "./support/device.js";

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

function findDatabasePath(storeId: string, prefix: "eventlog" | "state"): string {
  const fileName = readdirSync(join(directory, storeId)).find(
    (name) => name.startsWith(prefix) && name.endsWith(".db"),
  );
  return join(directory, storeId, fileName as string);
}

function alterState(storeId: string, sql: string): void {
  const database = new DatabaseSync(findDatabasePath(storeId, "state"));
  database.exec(sql);
  database.close();
}

function openOffline(storeId: string, options: Partial<DeviceOptions> = {}) {
  return openDevice(storeId, "a", {
    urls: [node.url],
    directory,
    fetch: () => Promise.reject(new Error("down")),
    ...options,
  });
}

test.each([
  { remoteTexts: [], usesWorker: false },
  { remoteTexts: ["b0"], usesWorker: false },
  { remoteTexts: ["b0"], usesWorker: true },
])("pending events with a gap sync after $remoteTexts, usesWorker=$usesWorker", async ({ remoteTexts, usesWorker }) => {
  const [storeId, urls, texts] = [createStoreId(), [node.url], createTexts("a", 4)];
  const offline = await openOffline(storeId);
  await offline.addNotes(...texts.slice(0, 3));
  offline.store.commit(events.draftChanged({}));
  await offline.addNotes(...texts.slice(3));
  await offline.close();
  for (const [prefix, statement] of [
    ["eventlog", "UPDATE eventlog SET parentSeqNumGlobal = parentSeqNumGlobal + 5,"],
    ["state", "UPDATE __livestore_session_changeset SET"],
  ] as const) {
    const database = new DatabaseSync(findDatabasePath(storeId, prefix));
    database.exec(`${statement} seqNumGlobal = seqNumGlobal + 5 WHERE seqNumGlobal > 1`);
    database.close();
  }
  for (const text of remoteTexts) await node.seed(storeId, 1, () => JSON.stringify({ text }), "noteAdded");

  const device = await openDevice(storeId, "a", { urls, directory, usesWorker });
  device.store.commit(events.noteAdded({ text: "last" }));
  const expected = [...remoteTexts, ...texts, "last"];
  await expect.poll(() => readServerNotes(storeId, urls)).toEqual(expected);
  await expect.poll(device.listOrderedNotes).toEqual(expected);
});

test.each([
  { prefix: "state", remoteTexts: [], expected: ["a0", "a1", "last"] },
  { prefix: "state", remoteTexts: ["b0"], expected: ["b0", "a0", "a1", "last"] },
  { prefix: "eventlog", remoteTexts: [], expected: ["a0", "last"] },
] as const)(
  "the view is $expected if the $prefix database lacks the last commits",
  async ({ prefix, remoteTexts, expected }) => {
    const [storeId, urls] = [createStoreId(), [node.url]];
    const first = await openOffline(storeId);
    await first.addNotes("a0");
    await first.close();
    const [path, copyPath] = [findDatabasePath(storeId, prefix), join(directory, `${storeId}.db`)];
    copyFileSync(path, copyPath);
    for (const text of remoteTexts) await node.seed(storeId, 1, () => JSON.stringify({ text }), "noteAdded");
    const second = await (remoteTexts.length > 0
      ? openDevice(storeId, "a", { urls, directory })
      : openOffline(storeId));
    await second.addNotes("a1");
    await second.waitForHead(remoteTexts.length);
    await second.close();
    copyFileSync(copyPath, path);

    const third = await openDevice(storeId, "a", { urls, directory });
    await third.addNotes("last");
    await expect.poll(() => readServerNotes(storeId, urls)).toEqual(expected);
    expect(third.listOrderedNotes()).toEqual(expected);
    expect(third.errors).toEqual([]);
  },
);

test("a page that LiveStore cannot apply is reported, and the pending events stay", async () => {
  const [storeId, urls] = [createStoreId(), [node.url]];
  const first = await openOffline(storeId);
  await first.addNotes("a0");
  await first.close();
  await node.seed(storeId, 1, () => '{"text":"b0"}', "noteAdded");

  const statementsByText = { b0: "INSERT INTO positions VALUES (0, 'duplicate')" };
  const second = await openDevice(storeId, "a", { urls, directory, statementsByText });
  await expect.poll(() => second.errors).toMatchObject([{ _tag: "MaterializeError" }]);
  await waitForShutdown(second.store);
  const { pending, upstreamHead } = await (await openOffline(storeId)).getLeaderState();
  expect([upstreamHead.global, pending.map(({ args }) => args.text)]).toEqual([0, ["a0"]]);
});

test.each([
  { statement: "COMMIT", source: "a commit", usesWorker: false },
  { statement: "COMMIT", source: "a commit", usesWorker: true },
  { statement: "COMMIT", source: "a page", usesWorker: false },
  { statement: "INSERT", source: "a commit", usesWorker: false },
])(
  "a failed $statement of $source shuts the store down, usesWorker=$usesWorker",
  async ({ statement, source, usesWorker }) => {
    const [storeId, urls] = [createStoreId(), [node.url]];
    const first = await openDevice(storeId, "a", { urls, directory });
    await first.addNotes("stored");
    await first.waitForHead(1);
    await first.close();
    const alterEventlog = (sql: string) => {
      const database = new DatabaseSync(findDatabasePath(storeId, "eventlog"));
      database.exec(sql);
      database.close();
    };
    const timing = statement === "COMMIT" ? "DEFERRED" : "IMMEDIATE";
    alterEventlog(`CREATE TABLE faults (id PRIMARY KEY, parent REFERENCES faults DEFERRABLE INITIALLY ${timing});
    CREATE TRIGGER fault AFTER INSERT ON eventlog WHEN new.argsJson LIKE '%failed%'
    BEGIN INSERT INTO faults VALUES (1, 2); END`);

    const second = await openDevice(storeId, "a", { urls, directory, usesWorker });
    if (source === "a page") await node.seed(storeId, 1, () => '{"text":"failed"}', "noteAdded");
    else second.store.commit(events.noteAdded({ text: "failed" }));
    await waitForShutdown(second.store);
    if (!usesWorker) expect(second.errors.map(String)).toEqual([expect.stringContaining("FOREIGN KEY")]);

    alterEventlog("DROP TRIGGER fault");
    const third = await openDevice(storeId, "a", { urls, directory });
    await third.addNotes("last");
    const expected = source === "a page" ? ["stored", "failed", "last"] : ["stored", "last"];
    await expect.poll(() => readServerNotes(storeId, urls)).toEqual(expected);
    await expect.poll(third.listOrderedNotes).toEqual(expected);
  },
);

test.each([false, true])("a failed repair fails the opening, usesWorker=%s", async (usesWorker) => {
  const [storeId, urls] = [createStoreId(), [node.url]];
  const first = await openOffline(storeId);
  await first.addNotes("a0");
  await first.close();
  const statePath = findDatabasePath(storeId, "state");
  copyFileSync(statePath, `${statePath}.stale`);
  const second = await openOffline(storeId);
  await second.addNotes("a1");
  await second.close();
  copyFileSync(`${statePath}.stale`, statePath);
  alterState(storeId, "CREATE UNIQUE INDEX fault ON notes (length(text))");

  await expect(openDevice(storeId, "a", { urls, directory, usesWorker }).then(() => "opened")).rejects.toThrow(
    "UNIQUE constraint failed",
  );
  alterState(storeId, "DROP INDEX fault");
  expect((await openDevice(storeId, "a", { urls, directory })).listOrderedNotes()).toEqual(["a0", "a1"]);
});

test("LiveStore's reset can drop the tables of a state that has the snapshot lock", async () => {
  const { store } = await openOffline(createStoreId());
  const database = store[StoreInternalsSymbol].clientSession.sqliteDb;
  setSnapshotLock(database, true);
  expect(() => database.select("SELECT * FROM tables_used('SELECT 1')")).toThrow();
  const query = "SELECT name FROM sqlite_master WHERE type='table' AND name NOT LIKE 'sqlite_%'";
  for (const { name } of database.select<{ name: string }>(query)) database.execute(`DROP TABLE IF EXISTS "${name}"`);
});

test("a guarded session does not apply a client-only event before its last confirmed one again", async () => {
  const [storeId, urls] = [createStoreId(), [node.url]];
  const first = await openOffline(storeId);
  first.store.commit(events.draftAdded({ text: "draft" }));
  await first.addNotes("a0");
  await first.close();
  const second = await openDevice(storeId, "a", { urls, directory });
  await second.waitForHead(1);
  await second.close();
  const third = await openDevice(storeId, "a", { urls, directory, usesWorker: true });
  await third.addNotes("last");
  expect(third.listNotes()).toEqual(["draft", "a0", "last"]);
});

test("a state whose last pages had only unknown events is not repaired", async () => {
  const [storeId, urls] = [createStoreId(), [node.url]];
  const first = await openDevice(storeId, "a", { urls, directory });
  await first.addNotes("a0");
  await first.waitForHead(1);
  const provider = await openProvider(storeId, "b", { urls });
  await Effect.runPromise(provider.push([{ ...createEvent(2, "b"), name: "unknown" }]));
  await first.waitForHead(2);
  await first.close();
  const second = await openDevice(storeId, "a", { urls, directory });
  expect([second.listNotes(), second.errors]).toEqual([["a0"], []]);
});

test("a state that lacks a page is repaired although its pending event has a removed type", async () => {
  const storeId = createStoreId();
  const options = { urls: [node.url], directory, omittedType: "pinged" };
  const first = await openOffline(storeId);
  first.store.commit(events.pinged());
  await first.close();
  const statePath = findDatabasePath(storeId, "state");
  copyFileSync(statePath, `${statePath}.stale`);
  await node.seed(storeId, 1, () => '{"text":"remote"}', "noteAdded");
  const second = await openDevice(storeId, "a", options);
  await second.waitForHead(2);
  await second.close();
  copyFileSync(`${statePath}.stale`, statePath);
  expect((await openDevice(storeId, "a", options)).listNotes()).toEqual(["remote"]);
});

test.each([
  { step: "the second changeset", sql: "DELETE FROM __livestore_session_changeset WHERE seqNumGlobal = 2" },
  { step: "the first changeset", sql: "DELETE FROM __livestore_session_changeset; DELETE FROM positions" },
  {
    step: "the last table",
    sql: "DROP TABLE positions; DELETE FROM __livestore_schema WHERE tableName = 'positions'",
    texts: [],
  },
  { step: "the end of its last hook", sql: "DROP VIEW texts" },
  { step: "the end of an asynchronous hook", sql: "DROP VIEW texts", isAsynchronous: true },
])("a rebuild that stopped before $step starts again", async ({ sql, texts = ["a0", "a1"], isAsynchronous }) => {
  const storeId = createStoreId();
  // Outside LiveStore's own rebuild, the provider intercepts COMMIT.
  const createView = (database: SqliteDb) => {
    for (const statement of ["BEGIN", "CREATE VIEW texts AS SELECT text FROM notes", "COMMIT"])
      database.execute(statement);
  };
  const post = isAsynchronous ? (database: SqliteDb) => sleep(1).then(() => createView(database)) : createView;
  const first = await openOffline(storeId, { hooks: { post } });
  await first.addNotes(...texts);
  await first.close();
  alterState(
    storeId,
    `DROP TABLE __lineal_flags; DELETE FROM __livestore_session_changeset WHERE seqNumGlobal = 0;
    UPDATE __livestore_session_changeset SET debug = NULL; ${sql}`,
  );
  if (isAsynchronous)
    await expect(openOffline(storeId, { hooks: { post } }).then(() => "opened")).rejects.toThrow(
      "open the store again",
    );

  const second = await openOffline(storeId, { hooks: { post } });
  await second.addNotes("last");
  const expected = [...texts, "last"];
  expect([second.listNotes(), second.listOrderedNotes()]).toEqual([expected, expected]);
  expect(second.store.query({ query: "SELECT * FROM texts", bindValues: {} })).toHaveLength(expected.length);
});
