// Real LiveStore stores of the app in routes.ts.
import { createReader, type LinealError } from "@lineal/client";
import { makeAdapter, makeWorkerAdapter } from "@livestore/adapter-node";
import type { Adapter } from "@livestore/common";
import { createStorePromise, type Store, StoreInternalsSymbol } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { expect, onTestFinished, vi } from "vitest";
import { decodeEvent, type StoreEvent } from "../../src/encoding.js";
import { guardAdapter, makeLinealSync } from "../../src/index.js";
import { type Args, createSchema, type EventName, type SchemaOptions } from "./routes.js";

export interface RouteDeviceOptions extends SchemaOptions {
  readonly clientId?: string;
  /** Holds the local databases. The default is memory. */
  readonly directory?: string;
  /** Without it, the store has no sync backend. */
  readonly url?: string;
  /** Runs the leader in a worker, which gets only `url`. */
  readonly usesWorker?: boolean;
  readonly schema?: ReturnType<typeof createSchema>;
  readonly boot?: (store: Store) => Promise<void>;
  readonly wrapAdapter?: (adapter: Adapter) => Adapter;
}

export type RouteDevice = Awaited<ReturnType<typeof openRouteDevice>>;

/** fetch refuses this port. */
export const OFFLINE_URL = "http://127.0.0.1:1";

export function createArgs(tag: string, id = tag, first = 1, second = 2): Args {
  return { tag, id, first, second };
}

export async function openRouteDevice(storeId: string, options: RouteDeviceOptions) {
  const {
    clientId = "a",
    directory,
    url,
    schema = createSchema(options),
    boot,
    wrapAdapter = (adapter) => adapter,
  } = options;
  const errors: LinealError[] = [];
  const onError = (error: unknown) => (error as LinealError).code === "network" || errors.push(error as LinealError);
  const storage = directory ? ({ type: "fs", baseDirectory: directory } as const) : ({ type: "in-memory" } as const);
  const workerUrl = new URL("routes-worker.mjs", import.meta.url);
  const adapter = options.usesWorker
    ? guardAdapter(makeWorkerAdapter({ clientId, storage, workerUrl, workerExtraArgs: [url ?? OFFLINE_URL] }))
    : makeAdapter({ clientId, storage, sync: url ? { backend: makeLinealSync({ urls: [url], onError }) } : undefined });
  const store: Store = await createStorePromise({
    schema,
    adapter: wrapAdapter(adapter),
    storeId,
    boot,
    logLevel: LogLevel.None,
  });
  const internals = store[StoreInternalsSymbol];
  const close = () => (internals.isShutdown ? undefined : store.shutdownPromise());
  onTestFinished(close);
  const database = internals.clientSession.sqliteDb;
  const readRows = (tableName: string) =>
    database.select<object>(`SELECT * FROM ${tableName} ORDER BY 1, 2`).map((row) => Object.values(row).join(":"));
  return {
    store,
    database,
    errors,
    close,
    readRows,
    readState: () => ["stops", "history", "loads", "visits"].map(readRows),
    commit: (name: EventName | "draftAdded", args: Args) => store.commit({ name, args }),
    waitUntilStored: () => vi.waitUntil(() => store.syncStatus().pendingCount === 0, { timeout: 60_000 }),
    async waitForHead(seq: number) {
      const readHead = async () => {
        const { leader, session } = await store._dev.syncStates();
        return Math.min(leader.upstreamHead.global, session.upstreamHead.global);
      };
      await expect.poll(() => (internals.isShutdown ? `shut down: ${errors}` : readHead())).toBe(seq);
    },
  };
}

export async function readLog(storeId: string, url: string): Promise<StoreEvent[]> {
  const events: StoreEvent[] = [];
  for await (const message of createReader(storeId, { urls: [url] }).stream()) {
    if (message.kind === "confirmed") events.push(decodeEvent(message.event));
  }
  return events;
}

export async function describeLog(storeId: string, url: string): Promise<string[]> {
  return (await readLog(storeId, url)).map(({ name, args }) => `${name} ${args.tag}`);
}
