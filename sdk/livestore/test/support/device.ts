// Real LiveStore stores of a small app, and the provider without a store.
import { setTimeout as sleep } from "node:timers/promises";
import { createReader } from "@lineal/client";
import { makeAdapter, makeWorkerAdapter } from "@livestore/adapter-node";
import type { Adapter, MigrationHooks } from "@livestore/common";
import { EventSequenceNumber, type Materializer } from "@livestore/common/schema";
import { createStorePromise, type Store, StoreInternalsSymbol } from "@livestore/livestore";
import { Effect, Exit, FetchHttpClient, KeyValueStore, LogLevel, Scope } from "@livestore/utils/effect";
import { expect, onTestFinished, vi } from "vitest";
import { decodeEvent, type StoreEvent } from "../../src/encoding.js";
import { guardAdapter, type LinealSyncOptions, makeLinealSync } from "../../src/index.js";
import { events, notes, positions, schema } from "./schema.js";

export { events };

export function createStoreId(): string {
  return crypto.randomUUID();
}

export interface DeviceOptions extends LinealSyncOptions {
  /** Holds the local database. The default is memory. */
  readonly directory?: string;
  readonly authToken?: string;
  /** An event type that this version of the app lacks. */
  readonly omittedType?: string;
  readonly hooks?: Partial<MigrationHooks>;
  /** Statements that follow those of a note with the given text, in the leader and the session. */
  readonly statementsByText?: Readonly<Record<string, string>>;
  /** Runs the leader in a worker, which gets only `urls`. */
  readonly usesWorker?: boolean;
  /** Wraps the adapter of a worker inside guardAdapter. */
  readonly wrapAdapter?: (adapter: Adapter) => Adapter;
}

export async function openDevice(storeId: string, clientId: string, options: DeviceOptions) {
  const errors: unknown[] = [];
  const { directory, authToken, wrapAdapter = (adapter) => adapter } = options;
  const storage = directory ? ({ type: "fs", baseDirectory: directory } as const) : ({ type: "in-memory" } as const);
  const workerUrl = new URL("leader-worker.mjs", import.meta.url);
  const backend = makeLinealSync({ onError: (error) => errors.push(error), ...options });
  const adapter = options.usesWorker
    ? guardAdapter(wrapAdapter(makeWorkerAdapter({ clientId, storage, workerUrl, workerExtraArgs: options.urls })))
    : makeAdapter({ clientId, storage, sync: { backend } });
  const syncPayload = authToken ? { authToken } : undefined;
  const eventsDefsMap = new Map([...schema.eventsDefsMap].filter(([name]) => name !== options.omittedType));
  const sqlite = { ...schema.state.sqlite, migrations: { strategy: "auto", hooks: options.hooks } };
  const materializeNote = schema.state.materializers.get("noteAdded") as Materializer;
  const materializers = new Map(schema.state.materializers).set("noteAdded", (note, context) =>
    [materializeNote(note, context), options.statementsByText?.[note.text] ?? []].flat(),
  );
  const store = await createStorePromise({
    schema: { ...schema, eventsDefsMap, state: { sqlite, materializers } } as typeof schema,
    adapter,
    storeId,
    syncPayload,
    logLevel: LogLevel.Warning,
  });
  let closing: Promise<void> | undefined;
  const close = () => (closing ??= store.shutdownPromise());
  onTestFinished(() => (store[StoreInternalsSymbol].isShutdown ? closing : close()));
  const getLeaderState = async () => (await store._dev.syncStates()).leader;
  return {
    store,
    errors,
    close,
    getLeaderState,
    /** Commits notes and waits until the leader has stored them. */
    async addNotes(...texts: string[]) {
      store.commit(...texts.map((text) => events.noteAdded({ text })));
      while (store.syncStatus().pendingCount > 0) await sleep(5);
    },
    listNotes: () => store.query(notes).map(({ text }) => text),
    listOrderedNotes: () => store.query(positions.orderBy("position", "asc")).map(({ text }) => text),
    async waitForHead(seq: number) {
      await expect.poll(async () => (await getLeaderState()).upstreamHead.global).toBeGreaterThanOrEqual(seq);
    },
    async readConfirmed(eventCount: number) {
      const texts: string[] = [];
      for await (const { args } of store.events({ filter: ["noteAdded"] })) {
        if (texts.push((args as { text: string }).text) === eventCount) break;
      }
      return texts;
    },
  };
}

export async function waitForShutdown(store: Store<typeof schema>): Promise<void> {
  await vi.waitFor(() => expect(() => store.query(notes)).toThrow("has been shut down"), 60_000);
  expect(() => store.commit(events.pinged())).toThrow("has been shut down");
}

export async function openProvider(storeId: string, clientId: string, options: LinealSyncOptions) {
  const scope = await Effect.runPromise(Scope.make());
  onTestFinished(() => Effect.runPromise(Scope.close(scope, Exit.void)));
  return makeLinealSync({ onError: () => {}, ...options })({ storeId, clientId, payload: undefined }).pipe(
    Scope.extend(scope),
    Effect.provide([FetchHttpClient.layer, KeyValueStore.layerMemory]),
    Effect.runPromise,
  );
}

export function createEvent(seq: number, clientId: string, args: unknown = { text: `${clientId}${seq}` }): StoreEvent {
  const { make } = EventSequenceNumber.Global;
  return { name: "noteAdded", args, seqNum: make(seq), parentSeqNum: make(seq - 1), clientId, sessionId: "static" };
}

export async function readServerNotes(storeId: string, urls: readonly string[], token = ""): Promise<string[]> {
  const texts: string[] = [];
  for await (const message of createReader(storeId, { urls, getToken: () => token }).stream()) {
    if (message.kind === "confirmed") texts.push(decodeEvent(message.event).args.text);
  }
  return texts;
}

export function createTexts(prefix: string, textCount: number): string[] {
  return Array.from({ length: textCount }, (_, index) => `${prefix}${index}`);
}
