import { addNetworkStateListener } from "expo-network";
import { AppState } from "react-native";
import type { Store } from "../api.js";
import { deriveController, raceSignal } from "../async.js";
import { LinealError } from "../errors.js";
import type { LocalStore } from "../store/store.js";
import type { Status, WaitOptions } from "../types.js";

/** iOS gives a background task about 30 s. */
const DEFAULT_TIMEOUT_MS = 20_000;
/** The share of the timeout that is left for the checkpoint. */
const CHECKPOINT_SHARE = 0.2;

export interface BackgroundSyncOptions extends WaitOptions {
  /** Bounds the whole call. The default is 20 s. */
  readonly timeoutMs?: number | undefined;
}

export interface BackgroundSyncResult {
  /** Whether the storage has every event that was acknowledged before the call, and none is pending. */
  readonly isSynced: boolean;
  /** Its `state` and `lastError` say what prevented that. */
  readonly status: Status;
}

/** Adapts store to the app's state and the network, until it closes. */
export function followLifecycle(store: LocalStore, foregroundIntervalMs: number, backgroundIntervalMs: number): void {
  let networkType: string | undefined;
  const subscriptions = [
    AppState.addEventListener("change", (state) => {
      if (state === "active") {
        store.setContactInterval(foregroundIntervalMs);
        // A suspended app's connection is often dead without an error.
        store.notifyNetworkAvailable();
      } else if (state === "background") {
        store.setContactInterval(backgroundIntervalMs);
        // The timer of the next checkpoint may never fire.
        store.saveCheckpoint().catch(() => {});
      }
    }),
    addNetworkStateListener(({ type, isConnected }) => {
      const previousType = networkType;
      networkType = isConnected ? type : undefined;
      // Android also reports each change of the signal's strength.
      if (isConnected && type !== previousType) store.notifyNetworkAvailable();
    }),
  ];
  const unsubscribe = store.subscribe(() => {
    if (!store.isClosed) return;
    unsubscribe();
    for (const subscription of subscriptions) subscription.remove();
  });
}

/**
 * Syncs store for a background task, and stores the progress, so that the next call continues from there.
 * The timeout and the signal end it with `isSynced: false`. It throws only for a malformed option.
 */
export async function syncInBackground<Events, Values>(
  store: Store<Events, Values>,
  { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: BackgroundSyncOptions = {},
): Promise<BackgroundSyncResult> {
  if (!(timeoutMs > 0 && timeoutMs < 2 ** 31))
    throw new LinealError("invalid", `timeoutMs is ${timeoutMs}, expected a positive number below 2^31`);
  const call = deriveController();
  const sync = deriveController(signal);
  const timers = [
    setTimeout(() => sync.abort(), (1 - CHECKPOINT_SHARE) * timeoutMs),
    setTimeout(() => call.abort(), timeoutMs),
  ];
  const succeeds = (promise: Promise<void>) => promise.then(() => true).catch(() => false);
  store.notifyNetworkAvailable();
  const hasReachedHead = store.getStatus().state !== "offline" && (await succeeds(store.waitUntilSynced(sync)));
  const isStored = await succeeds(raceSignal((store as unknown as LocalStore).saveCheckpoint(), call.signal));
  for (const timer of timers) clearTimeout(timer);
  sync.abort();
  return { isSynced: hasReachedHead && isStored, status: store.getStatus() };
}
