// The list of stores and the feed of changed stores (docs/stores.md).
import type { Reader, Server } from "./api.js";
import { sleep, throwIfAborted } from "./async.js";
import { hasCode, LinealError, ServerError } from "./errors.js";
import { MAX_BACKOFF_EXPONENT } from "./store/consumer.js";
import { ServerReader } from "./store/server-reader.js";
import { Endpoint } from "./transport/endpoint.js";
import { HttpClient, type Parameters, RETRY_TIMEOUT_MS } from "./transport/http.js";
import { getBackoffMs } from "./transport/redial.js";
import { RemoteLog } from "./transport/remote-log.js";
import type { Untyped, WaitOptions } from "./types.js";

/** Is below the timeout of a silent request. */
const FEED_WAIT_MS = 5000;

/** The state of a store at some time. */
export interface StoreHead {
  readonly storeId: string;
  readonly headSeq: number;
  readonly isDeleted: boolean;
  /** Is set in the feed, unless the store is deleted. While it stays the same, the store's log only grows. */
  readonly generation?: string | undefined;
}

/** A part of the list of stores or of the feed of changed stores. It may be empty. */
export interface StorePage {
  readonly stores: readonly StoreHead[];
  readonly cursor: string;
  /** Is false at the end of the list, and once the feed has reached the present. */
  readonly hasMore: boolean;
  /** The feed begins to list some partitions from their start. It names no store that they have lost. */
  readonly isRelisting: boolean;
}

export interface StoreListOptions extends WaitOptions {
  /** The token needs a rule whose prefix covers it. */
  readonly prefix?: string | undefined;
  /** The cursor of an earlier page of the same method and prefix. */
  readonly after?: string | undefined;
}

/** Reads many stores with one token. */
export interface Cluster {
  /** Yields each store once, in no particular order. */
  listStores(options?: StoreListOptions): AsyncGenerator<StorePage, void>;
  /**
   * Yields every store, and then each store whenever it has changed. It may repeat a store, as after
   * a change of leaders, but misses none that exists. While the cluster is unreachable, it keeps trying,
   * but it throws `unauthenticated` once the cluster has rejected the tokens for several seconds.
   */
  watchStores(options?: StoreListOptions): AsyncGenerator<StorePage, void>;
  createReader<Events = Untyped>(storeId: string): Reader<Events>;
}

/** Returns a Cluster. It opens no connection. */
export function createCluster(server: Server): Cluster {
  const endpoint = createClusterEndpoint(server);
  return {
    listStores: (options = {}) => readStorePages(endpoint, false, options),
    watchStores: (options = {}) => readStorePages(endpoint, true, options),
    createReader: <Events>(storeId: string) =>
      new ServerReader(new RemoteLog(endpoint.withStoreId(storeId))) as unknown as Reader<Events>,
  };
}

export function createClusterEndpoint(server: Server): Endpoint {
  if (server.urls.length === 0) throw new LinealError("invalid", "server.urls is empty");
  // Its own requests name no store, so any ID serves.
  return new Endpoint("*", server);
}

/** Calls onRetry for each failure of the feed. Without it, rejected tokens end the feed, as nobody would learn of them. */
export async function* readStorePages(
  endpoint: Endpoint,
  isFeed: boolean,
  { prefix = "", after, signal }: StoreListOptions,
  onRetry?: (error: unknown) => void,
): AsyncGenerator<StorePage, void> {
  const client = new HttpClient(endpoint);
  const resource = isFeed ? "/v1/store-changes" : "/v1/stores";
  let failureCount = 0;
  let rejectionTime: number | undefined;
  for (let hasMore = true; hasMore || isFeed;) {
    const values = { prefix, cursor: after ?? "", wait_ms: hasMore ? 0 : FEED_WAIT_MS };
    const parameters: Parameters = Object.entries(values).filter(([, value]) => value);
    const page: StorePage | undefined = await client
      .requestValue({ resource, parameters, signal }, parseStorePage)
      .catch(async (error) => {
        throwIfAborted(signal);
        const now = performance.now();
        rejectionTime =
          error instanceof ServerError && hasCode(error, "unauthenticated") ? (rejectionTime ?? now) : undefined;
        const isRejected = !onRetry && now - (rejectionTime ?? now) > RETRY_TIMEOUT_MS;
        if (!isFeed || isRejected || client.isPermanent(error)) throw error;
        onRetry?.(error);
        await sleep(getBackoffMs(Math.min(failureCount++, MAX_BACKOFF_EXPONENT)), signal);
        return undefined;
      });
    if (!page) continue;
    [after, hasMore, failureCount, rejectionTime] = [page.cursor, page.hasMore, 0, undefined];
    yield page;
  }
}

function parseStorePage(text: string): StorePage {
  const { stores, cursor, has_more: hasMore, relisted } = JSON.parse(text);
  if (typeof hasMore !== "boolean") throw new Error("has_more is missing");
  const heads: { store_id: string; head_seq: number; is_deleted?: boolean; generation?: string }[] = stores ?? [];
  return {
    stores: heads.map((head) => ({
      storeId: head.store_id,
      headSeq: head.head_seq,
      isDeleted: !!head.is_deleted,
      generation: head.generation,
    })),
    cursor,
    hasMore,
    isRelisting: !!relisted,
  };
}
