import { setMaxListeners } from "node:events";
import type { Server, StoreOptions } from "../api.js";
import { deriveController, Notifier, runCallback, type Timer } from "../async.js";
import { createClusterEndpoint, readStorePages, type StoreHead } from "../cluster.js";
import { hasCode, LinealError, wrapError } from "../errors.js";
import { parseCursor } from "../eventlog/cursor.js";
import { validatePositiveInteger } from "../eventlog/validate.js";
import { DEFAULT_REDUCER_VERSION } from "../syncstate/rebuild.js";
import type { Endpoint } from "../transport/endpoint.js";
import type { Reducer, Snapshot, Untyped } from "../types.js";
import { Publisher } from "./publisher.js";
import { type Manifest, RemoteSnapshots, sumPartSizes } from "./remote.js";

const DEFAULT_MIN_EVENT_COUNT = 10_000;
const DEFAULT_CONCURRENCY = 4;
/** A snapshot is renewed once the log after it has this share of its size. */
const MAX_LOG_SHARE = 1 / 8;
/** How long the worker assumes that the nodes still have a snapshot. */
const RECHECK_INTERVAL_MS = 600_000;
const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 300_000;

export interface SnapshotWorkerOptions<Events = Untyped, Values = Untyped>
  extends Pick<StoreOptions<Events, Values>, "reducerVersion" | "skipEvent"> {
  /** The token needs the rights to read and to publish snapshots, for prefix. */
  readonly server: Server;
  /** Selects the stores. The default is all. */
  readonly prefix?: string | undefined;
  /** The reducer that devices with this reducerVersion run. */
  readonly reduce?: Reducer<Events, Values> | undefined;
  /** Replaces reduce for stores with different reducers. A store without one is left to another worker. */
  readonly selectReducer?: ((storeId: string) => Reducer<Events, Values> | undefined) | undefined;
  /** The view before the first event, if the devices have one in `start.view`. */
  readonly initialView?: ((storeId: string) => Snapshot["view"]) | undefined;
  /** The least number of events between two snapshots of a store. The default is 10,000. */
  readonly minEventCount?: number | undefined;
  /** How many views are in memory at a time. The default is 4. */
  readonly concurrency?: number | undefined;
  /** `size` is the compressed bytes of all parts. */
  readonly onPublished?: ((snapshot: { storeId: string; seq: number; size: number }) => void) | undefined;
  /**
   * Reports the failure of one store, which is retried with backoff. With an empty storeId, the feed of
   * stores has failed for several seconds and is retried. The default writes to console.error.
   */
  readonly onError?: ((storeId: string, error: LinealError) => void) | undefined;
  /** Stops the worker. */
  readonly signal?: AbortSignal | undefined;
}

/**
 * Keeps the snapshots of all stores with a prefix fresh. It stores nothing, so it can be killed at any time.
 * It resolves after the signal has aborted, and rejects if the cluster refuses the feed of stores.
 */
export async function runSnapshotWorker<Events = Untyped, Values = Untyped>(
  options: SnapshotWorkerOptions<Events, Values>,
): Promise<void> {
  await new SnapshotWorker(options as unknown as SnapshotWorkerOptions).run();
}

/** What the worker remembers of a store that has at least minEventCount events. */
interface StoreState {
  readonly storeId: string;
  headSeq: number;
  generation?: string | undefined;
  /** The head at which the latest snapshot is checked again. */
  dueSeq: number;
  /** The time from which any change of the store causes that check. */
  recheckTime: number;
  /** Whether the store is queued, in progress or waiting for a retry. */
  isScheduled: boolean;
  failureCount: number;
  retryTimer?: Timer;
}

class SnapshotWorker {
  readonly #endpoint: Endpoint;
  readonly #reducerVersion: number;
  readonly #minEventCount: number;
  readonly #concurrency: number;
  readonly #stores = new Map<string, StoreState>();
  readonly #queue = new Set<StoreState>();
  readonly #notifier = new Notifier();

  constructor(readonly options: SnapshotWorkerOptions) {
    if (!options.reduce === !options.selectReducer)
      throw new LinealError("invalid", "exactly one of the options reduce and selectReducer must be set");
    this.#endpoint = createClusterEndpoint(options.server);
    this.#minEventCount = validatePositiveInteger("minEventCount", options.minEventCount ?? DEFAULT_MIN_EVENT_COUNT);
    this.#concurrency = validatePositiveInteger("concurrency", options.concurrency ?? DEFAULT_CONCURRENCY);
    this.#reducerVersion = validatePositiveInteger("reducerVersion", options.reducerVersion ?? DEFAULT_REDUCER_VERSION);
  }

  async run(): Promise<void> {
    const controller = deriveController(this.options.signal);
    const { signal } = controller;
    setMaxListeners(0, signal);
    const consumers = Array.from({ length: this.#concurrency }, () => this.#consumeQueue(signal));
    const pages = readStorePages(this.#endpoint, true, { prefix: this.options.prefix, signal }, (cause) =>
      this.#reportError("", wrapError("invalid", "read the feed of stores", cause)),
    );
    try {
      for await (const { stores } of pages) for (const head of stores) this.#recordHead(head);
    } catch (error) {
      if (!signal.aborted) throw error;
    } finally {
      controller.abort();
      await Promise.all(consumers);
      for (const { retryTimer } of this.#stores.values()) clearTimeout(retryTimer);
    }
  }

  #recordHead({ storeId, headSeq, isDeleted, generation }: StoreHead): void {
    const store = this.#stores.get(storeId) ?? {
      storeId,
      headSeq,
      dueSeq: 0,
      recheckTime: 0,
      isScheduled: false,
      failureCount: 0,
    };
    if (isDeleted || headSeq < this.#minEventCount) {
      clearTimeout(store.retryTimer);
      this.#queue.delete(store);
      this.#stores.delete(storeId);
      return;
    }
    // A restore has replaced the log. A running refresh overwrites dueSeq, but not recheckTime.
    if (headSeq < store.headSeq || generation !== store.generation) store.recheckTime = 0;
    store.headSeq = headSeq;
    store.generation = generation;
    this.#stores.set(storeId, store);
    if (!store.isScheduled) this.#scheduleIfDue(store);
  }

  #scheduleIfDue(store: StoreState): void {
    store.isScheduled =
      store.headSeq >= store.dueSeq || store.failureCount > 0 || performance.now() >= store.recheckTime;
    if (!store.isScheduled) return;
    this.#queue.add(store);
    this.#notifier.notify();
  }

  #reportError(storeId: string, error: LinealError): void {
    const { onError = () => console.error("snapshot of store %j failed:", storeId, error) } = this.options;
    runCallback(() => onError(storeId, error));
  }

  async #consumeQueue(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const [store] = this.#queue;
      if (!store) {
        await this.#notifier.waitForChange(this.#notifier.version, signal).catch(() => {});
        continue;
      }
      this.#queue.delete(store);
      const error = await this.#refreshSnapshot(store, signal).catch((cause) =>
        wrapError("invalid", `publish a snapshot of store "${store.storeId}"`, cause),
      );
      if (signal.aborted || this.#stores.get(store.storeId) !== store) continue;
      if (!error) {
        store.failureCount = 0;
        this.#scheduleIfDue(store);
        continue;
      }
      if (!hasCode(error, "store_deleted")) this.#reportError(store.storeId, error);
      const delayMs = Math.min(MIN_RETRY_DELAY_MS * 2 ** store.failureCount++, MAX_RETRY_DELAY_MS);
      store.retryTimer = setTimeout(() => this.#scheduleIfDue(store), delayMs);
    }
  }

  #computeDueSeq(manifest: Manifest | undefined): number {
    if (!manifest) return this.#minEventCount;
    const eventCount = (sumPartSizes(manifest.parts) * MAX_LOG_SHARE) / manifest.event_size;
    return parseCursor(manifest.cursor).seq + Math.max(this.#minEventCount, eventCount);
  }

  async #refreshSnapshot(store: StoreState, signal: AbortSignal): Promise<void> {
    const { storeId } = store;
    store.recheckTime = performance.now() + RECHECK_INTERVAL_MS;
    const { reduce = this.options.selectReducer?.(storeId), skipEvent, initialView } = this.options;
    if (!reduce) {
      store.dueSeq = Infinity;
      return;
    }
    const config = { reduce, skipEvent, initialView, reducerVersion: this.#reducerVersion };
    const remote = new RemoteSnapshots(this.#endpoint.withStoreId(storeId));
    const previous = await remote.readManifest(config.reducerVersion, signal);
    store.dueSeq = this.#computeDueSeq(previous);
    const publisher = new Publisher(remote, config, signal);
    // A replica may have lost parts.
    if (store.headSeq < store.dueSeq && (!previous || (await publisher.postManifest(previous)).length === 0)) return;
    const manifest = await publisher.publishSnapshot(previous);
    store.dueSeq = this.#computeDueSeq(manifest);
    const published = { storeId, seq: parseCursor(manifest.cursor).seq, size: sumPartSizes(manifest.parts) };
    runCallback(() => this.options.onPublished?.(published));
  }
}
