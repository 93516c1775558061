// After a rebase, a device has the state of one that has only applied the log.
import { rmSync } from "node:fs";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State, type Store } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import { makeLinealSync } from "../src/index.js";
import { createStoreId } from "./support/device.js";
import { notes } from "./support/schema.js";

const { integer, text } = State.SQLite;
const claims = State.SQLite.table({
  name: "claims",
  columns: { id: integer({ primaryKey: true }), job: text(), owner: text() },
});
const closedJobs = State.SQLite.table({ name: "closedJobs", columns: { job: text({ primaryKey: true }) } });
const events = {
  jobClaimed: Events.synced({
    name: "jobClaimed",
    schema: Schema.Struct({ job: Schema.String, owner: Schema.String }),
  }),
  jobClosed: Events.synced({ name: "jobClosed", schema: Schema.Struct({ job: Schema.String }) }),
};
const materializers = State.SQLite.materializers(events, {
  jobClaimed: ({ job, owner }, { query }) =>
    query(claims.where({ job })).length + query(closedJobs.where({ job })).length > 0
      ? []
      : {
          sql: "INSERT INTO claims (job, owner) VALUES ($job, $owner)",
          bindValues: { job, owner },
          writeTables: new Set(["claims"]),
        },
  jobClosed: ({ job }) => closedJobs.insert({ job }),
});

function createSchema(hasNotes: boolean) {
  const tables = hasNotes ? [claims, closedJobs, notes] : [claims, closedJobs];
  return makeSchema({ events, state: State.SQLite.makeState({ tables, materializers }) });
}

type AppStore = Store<ReturnType<typeof createSchema>>;

let node: TestNode;
const storage = { type: "fs", baseDirectory: createTemporaryDirectory() } as const;
beforeAll(async () => {
  node = await TestNode.start();
});
afterAll(async () => {
  await node?.destroy();
  rmSync(storage.baseDirectory, { recursive: true, force: true });
});

/** The log starts with one remote event, which the device pulls only in syncUntil. */
async function createDevice(remoteType: string, remoteArgs: object) {
  const storeId = createStoreId();
  await node.seed(storeId, 1, () => JSON.stringify(remoteArgs), remoteType);
  let isOnline = false;
  const backend = makeLinealSync({
    urls: [node.url],
    fetch: (...request) => (isOnline ? fetch(...request) : Promise.reject(new TypeError("offline"))),
  });
  return {
    async openStore({ hasNotes = false, boot = async (_store: AppStore) => {} } = {}): Promise<AppStore> {
      const controller = new AbortController();
      onTestFinished(() => controller.abort());
      const adapter = makeAdapter({ storage, sync: { backend } });
      const schema = createSchema(hasNotes);
      return createStorePromise({ schema, adapter, storeId, boot, signal: controller.signal, logLevel: LogLevel.None });
    },
    async syncUntil(store: AppStore, seq: number): Promise<void> {
      await expect.poll(() => store.syncStatus().pendingCount).toBe(0);
      isOnline = true;
      await expect.poll(async () => (await store._dev.syncStates()).session.upstreamHead.global).toBe(seq);
    },
  };
}

function listClaims(store: AppStore): string[] {
  return store.query(claims).map(({ id, owner }) => `${id} ${owner}`);
}

test("a query and a subscription lose a row that a rebase removes", async () => {
  const device = await createDevice("jobClosed", { job: "42" });
  const store = await device.openStore();
  let subscribedCount = 0;
  store.subscribe(claims.select(), (rows) => {
    subscribedCount = rows.length;
  });
  store.commit(events.jobClaimed({ job: "42", owner: "Alice" }));
  expect([listClaims(store), subscribedCount]).toEqual([["1 Alice"], 1]);
  await device.syncUntil(store, 2);
  expect([listClaims(store), subscribedCount]).toEqual([[], 0]);
});

test.each([false, true])("a materializer reads the state after the rollback, isInBoot=%s", async (isInBoot) => {
  const device = await createDevice("jobClaimed", { job: "42", owner: "Bob" });
  const readOwners = (store: AppStore) => store.query(claims.where({ job: "42" })).map(({ owner }) => owner);
  const claimJob = async (store: AppStore) => {
    store.commit(events.jobClaimed({ job: "42", owner: "Alice" }));
    expect(readOwners(store)).toEqual(["Alice"]);
    await device.syncUntil(store, 2);
  };
  const store = await device.openStore(isInBoot ? { boot: claimJob } : {});
  if (!isInBoot) await claimJob(store);
  expect(readOwners(store)).toEqual(["Bob"]);
});

async function expectIdsAfterRebase(interruption: "a restart" | "a rebuild"): Promise<void> {
  const device = await createDevice("jobClaimed", { job: "41", owner: "Bob" });
  let store = await device.openStore();
  for (const job of ["42", "43"]) store.commit(events.jobClaimed({ job, owner: "Alice" }));
  const hasNotes = interruption === "a rebuild";
  await store.shutdownPromise();
  store = await device.openStore({ hasNotes });
  await device.syncUntil(store, 3);
  const expected = ["1 Bob", "2 Alice", "3 Alice"];
  expect(listClaims(store)).toEqual(expected);
  await store.shutdownPromise();
  expect(listClaims(await device.openStore({ hasNotes }))).toEqual(expected);
}

test.each(["a restart", "a rebuild"] as const)("a rebase after %s gives the rowids of a replay", expectIdsAfterRebase);
