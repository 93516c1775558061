import { copyFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { afterAll, beforeAll, onTestFinished } from "vitest";
import { createReader, memoryStorage, openStore, type StorageBackend, type StoreOptions } from "../../src/index.js";
import { sqliteFileStorage } from "../../src/node.js";
import { collect, type Events, jobsApp, listEvents, type Values } from "./jobs.js";
import { createTemporaryDirectory, LinkProxy, TestNode } from "./server.js";

/** Starts one node for the tests of a file, and returns its getter. */
export function shareNode(...flags: string[]): () => TestNode {
  let node: TestNode;
  beforeAll(async () => {
    node = await TestNode.start(...flags);
  });
  afterAll(() => node?.destroy());
  return () => node;
}

export async function startOwnNode(...flags: string[]): Promise<TestNode> {
  const node = await TestNode.start(...flags);
  onTestFinished(() => node.destroy());
  return node;
}

export async function startProxy(targetUrl: string): Promise<LinkProxy> {
  const proxy = await LinkProxy.start(targetUrl);
  onTestFinished(() => proxy.close());
  return proxy;
}

export function createTemporaryPath(name = "store.db"): string {
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  return join(directory, name);
}

/** Returns a copy of the SQLite file at name in testdata. */
export function copyStorage(name: string): StorageBackend {
  const path = createTemporaryPath();
  copyFileSync(new URL(`../../testdata/${name}`, import.meta.url), path);
  return sqliteFileStorage(path);
}

/** Opens a store of the jobs app that closes with the test. */
export async function openDevice(
  storeId: string,
  url: string | undefined,
  options: Partial<StoreOptions<Events, Values>> = {},
) {
  const server = { urls: url ? [url] : [] };
  const store = await openStore<Events, Values>({ storeId, storage: memoryStorage(), server, ...jobsApp, ...options });
  // The tests of storage failures check this error themselves.
  onTestFinished(() => store.close().catch(() => {}));
  return store;
}

export async function readServerLog(storeId: string, url: string) {
  return listEvents(await collect(createReader<Events>(storeId, { urls: [url] }).stream()));
}

/** Makes every transaction after the first allowedCount fail, which leaves what a crash would. */
export function failAfter(storage: StorageBackend, allowedCount: number): StorageBackend {
  return {
    async open(initialRows) {
      const database = await storage.open(initialRows);
      return {
        runBatch: (batch) => (allowedCount-- > 0 ? database.runBatch(batch) : Promise.reject(new Error("crash"))),
        close: () => database.close(),
      };
    },
  };
}

/** Stores commits and no checkpoint, which leaves what a crash before the first one would. */
export function discardCheckpoints(storage: StorageBackend): StorageBackend {
  return {
    async open(initialRows) {
      const database = await storage.open(initialRows);
      return {
        runBatch: (batch) =>
          database.runBatch(
            batch.needsOwnership
              ? { ...batch, append: { pending: batch.append.pending ?? [] }, deleteThrough: {} }
              : batch,
          ),
        close: () => database.close(),
      };
    },
  };
}
