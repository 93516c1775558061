// The SDK for Expo and React Native, in place of the main entry point. docs/react-native.md is its manual.
import { AppState } from "react-native";
import * as core from "./index.js";
import { followLifecycle } from "./react-native/lifecycle.js";
import { addStreamingFetch, installPlatform } from "./react-native/platform.js";
import { validateContactInterval } from "./store/contact-interval.js";
import type { LocalStore } from "./store/store.js";

export * from "./index.js";
export { type BackgroundSyncOptions, type BackgroundSyncResult, syncInBackground } from "./react-native/lifecycle.js";
export { expoSqliteStorage } from "./react-native/storage.js";

const DEFAULT_BACKGROUND_CONTACT_INTERVAL_MS = 60_000;

export interface StoreOptions<Events = core.Untyped, Values = core.Untyped> extends core.StoreOptions<Events, Values> {
  /** Replaces contactIntervalMs while the app is in the background. The default is 60 s. */
  readonly backgroundContactIntervalMs?: number | undefined;
}

/** Is the main openStore, for a store that follows the app's state and the network. */
export async function openStore<Events = core.Untyped, Values = core.Untyped>(
  options: StoreOptions<Events, Values>,
): Promise<core.Store<Events, Values>> {
  installPlatform();
  const {
    server,
    contactIntervalMs = 0,
    backgroundContactIntervalMs = DEFAULT_BACKGROUND_CONTACT_INTERVAL_MS,
  } = options;
  validateContactInterval(backgroundContactIntervalMs);
  const store = await core.openStore({ ...options, server: server && addStreamingFetch(server) });
  if (AppState.currentState === "background") store.setContactInterval(backgroundContactIntervalMs);
  followLifecycle(store as unknown as LocalStore, contactIntervalMs, backgroundContactIntervalMs);
  return store;
}

export function createReader<Events = core.Untyped>(storeId: string, server: core.Server): core.Reader<Events> {
  installPlatform();
  return core.createReader(storeId, addStreamingFetch(server));
}

export function createCluster(server: core.Server): core.Cluster {
  installPlatform();
  return core.createCluster(addStreamingFetch(server));
}
