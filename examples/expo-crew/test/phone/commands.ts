// The app of the simulated phone. Parameters and results are JSON.
import "expo";
import * as core from "@lineal/client";
import * as sdk from "@lineal/client/react-native";
import { AbortController as LegacyAbortController } from "abort-controller/dist/abort-controller";
import { REDUCERS } from "../../../../sdk/client/bench/device";
import { runScenario } from "../../../../sdk/client/test/scenario/scenario";
import { getStore } from "../../src/store";
import "../../src/sync-task";

export interface OpenOptions extends Partial<Omit<sdk.StoreOptions, "storage" | "server" | "reduce" | "rebase">> {
  storeId: string;
  url: string;
  /** getToken returns them in turn, and then repeats the last. */
  tokens?: string[];
  reducer?: keyof typeof REDUCERS;
  isMainEntryPoint?: boolean;
}

declare function takeTaskTimes(): { longestMs: number; totalMs: number };

const counts = { reduce: 0, getToken: 0 };
let store: sdk.Store;

/** An event sets a key, and is dropped if that has a value. */
const setKey: sdk.Reducer = (transaction, { data }) => transaction.set((data as { key: string }).key, data);
const rebase: sdk.RebaseFunction = (view, { data }) =>
  view.get((data as { key: string }).key) ? sdk.drop("exists") : sdk.keep();

export const commands = {
  runScenario,

  async open({ url, tokens, reducer, isMainEntryPoint, ...options }: OpenOptions) {
    const reduce = reducer ? (REDUCERS[reducer] as unknown as sdk.Reducer) : setKey;
    const getToken = tokens && (() => tokens[Math.min(counts.getToken++, tokens.length - 1)] as string);
    store = await (isMainEntryPoint ? core : sdk).openStore({
      storage: sdk.expoSqliteStorage("store.db"),
      server: { urls: [url], getToken },
      reduce(transaction, event) {
        counts.reduce++;
        reduce(transaction, event);
      },
      rebase,
      ...options,
    });
  },

  async openExample(url: string) {
    store = (await getStore(url)) as unknown as sdk.Store;
  },

  async commit(data: sdk.Json, type = "set") {
    await store.commit({ type, data });
  },

  async commitAndWait(data: sdk.Json) {
    const { kind, reason } = await (await store.commit({ type: "set", data })).wait();
    return { kind, reason };
  },

  async switchTopics(topics: sdk.Topics | null) {
    await store.setTopics(topics);
    await store.waitForTopics();
  },

  async waitUntilSynced(timeoutMs?: number) {
    const controller = new AbortController();
    if (timeoutMs) setTimeout(() => controller.abort(), timeoutMs);
    await store.waitUntilSynced({ signal: controller.signal });
  },

  /** Reads a live stream over HTTP until it has eventCount events. */
  async readStream(storeId: string, url: string, eventCount: number) {
    const payloads: string[] = [];
    for await (const message of sdk.createReader(storeId, { urls: [url] }).stream({ isLive: true }))
      if (message.kind === "confirmed" && payloads.push(message.event.dataJson) === eventCount) break;
    return payloads;
  },

  /** React Native used this package before it had its own class, whose signals have a reason. */
  useLegacyAbortController() {
    Object.defineProperty(globalThis, "AbortController", { value: LegacyAbortController });
  },

  deleteGlobal: (name: string) => Reflect.deleteProperty(globalThis, name),
  syncInBackground: (timeoutMs?: number) => sdk.syncInBackground(store, { timeoutMs }),
  scan: () => store.query((view) => view.scan("")),
  scanConfirmed: () => store.queryConfirmed((view, cursor) => ({ entries: view.scan(""), cursor })),
  getStatus: () => store.getStatus(),
  getCounts: () => counts,
  takeTaskTimes: () => takeTaskTimes(),
  goOnline: () => store.goOnline(),
  goOffline: () => store.goOffline(),
  close: () => store.close(),
};

Object.assign(globalThis, { commands });
