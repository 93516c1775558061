import { LinealError } from "../errors.js";
import {
  type Batch,
  type ByLog,
  type Database,
  LOG_NAMES,
  type LogName,
  OwnershipLostError,
  type Row,
  type StorageBackend,
  type UploadMarker,
} from "./database.js";
import { DeferredCheckpoint } from "./deferred-checkpoint.js";
import { IndexedDbConnection, isQuotaError, type Operation, TERM_STORE_NAME } from "./indexeddb-connection.js";
import { BrowserTabGroup } from "./tab-group.js";
import { MarkerSlots } from "./upload-marker.js";

/** Firefox fails a request whose result has about 256 MiB. A row has up to about 1 MiB. */
const PAGE_ROW_COUNT = 128;
/** The delay after a failed write of a deferred checkpoint, as a multiple of that write's duration. */
const RETRY_DELAY_FACTOR = 5;
/** Without other writes, a probe of PROBE_SIZE bytes finds out whether the quota has room again. */
const PROBE_INTERVAL_MS = 5000;
const PROBE_SIZE = 60 << 10;

/**
 * Keeps the state in the IndexedDB database of this name. The tabs and workers that open it are one
 * device: one of them, the owner, holds the connection, and another takes over when it closes or is suspended.
 */
export function indexedDbStorage(name: string): StorageBackend {
  return {
    tabGroupName: name,
    async open(initialRows) {
      if (!globalThis.indexedDB || !globalThis.navigator?.locks) {
        throw new LinealError(
          "storage",
          "indexedDbStorage needs IndexedDB and Web Locks, which need https or localhost",
        );
      }
      const connection = await IndexedDbConnection.open(name, initialRows).catch((error) => {
        throw isQuotaError(error) ? createQuotaError(name, error) : error;
      });
      return new IndexedDatabase(name, connection, new BrowserTabGroup(name, connection));
    },
  };
}

function createQuotaError(name: string, cause: unknown): LinealError {
  const message = `a write to the IndexedDB database "${name}" exceeds the browser's storage quota for this site`;
  return new LinealError("storage", message, { cause });
}

function deleteRows(name: LogName, lastKey: number, firstKey = 0): Operation {
  return [name, (store) => store.delete(IDBKeyRange.bound(firstKey, lastKey))];
}

function readFirstKey(name: LogName): Operation {
  return [name, (store) => store.getKey(IDBKeyRange.lowerBound(0))];
}

/** The writes need space and change nothing: no term has the key 0. */
function listProbeWrites(): Operation[] {
  const value = crypto.getRandomValues(new Uint8Array(PROBE_SIZE));
  return [
    [TERM_STORE_NAME, (store) => store.add(value, 0)],
    [TERM_STORE_NAME, (store) => store.delete(0)],
  ];
}

function listWrites({ append, deleteThrough }: Batch, deferred: DeferredCheckpoint | undefined): Operation[] {
  return LOG_NAMES.flatMap((name) => {
    // Cloning a view would store the whole buffer behind it.
    const rows = (append[name] ?? []).map((value) => ({ value: typeof value === "string" ? value : value.slice() }));
    const writes = [...(deferred?.rows[name] ?? []), ...rows].map(
      (row): Operation => [name, (store) => store.add(row)],
    );
    const lastKey = deleteThrough[name] || deferred?.deleteThrough[name];
    return lastKey ? [...writes, deleteRows(name, lastKey)] : writes;
  });
}

class IndexedDatabase implements Database {
  quotaError: LinealError | undefined;
  firstPendingKey: number | undefined;
  uploadMarker: UploadMarker | undefined;
  /** The term in which uploadMarker was read. */
  #markerTermSignal: AbortSignal | undefined;
  /** Whether the owner may have to reserve rows for further markers. */
  #needsReservation = false;
  #deferred: DeferredCheckpoint | undefined;
  #probeTime = 0;

  constructor(
    readonly name: string,
    readonly connection: IndexedDbConnection,
    readonly tabs: BrowserTabGroup,
  ) {}

  get hasDeferredCheckpoint(): boolean {
    return this.#deferred !== undefined;
  }

  async runBatch(batch: Batch): Promise<ByLog<Row[]>> {
    if (this.#deferred?.termSignal?.aborted && !batch.isReadOnly) {
      this.#deferred = this.quotaError = undefined;
      // Unless the caller is reloading, it builds on rows that will never be stored.
      if (batch.needsOwnership || batch.readAfter.view) throw new OwnershipLostError();
    }
    // The batch may use up the quota.
    if (this.#needsReservation && !this.quotaError) await this.#reserveMarkerSlots();
    const names = LOG_NAMES.filter((name) => name in batch.readAfter && this.connection.hasStore(name));
    const logs = names.map((name) => [name, [] as Row[]] as const);
    const reads = logs.map(([name, rows]): Operation => {
      const getRange = () => IDBKeyRange.lowerBound(rows.at(-1)?.key ?? batch.readAfter[name], true);
      return [name, (store) => store.getAll(getRange(), PAGE_ROW_COUNT)];
    });
    const readsView = "view" in batch.readAfter;
    if (readsView) reads.push(readFirstKey("pending"));
    // Rows never change, and the last transaction reaches the end of every log, so the pages are consistent.
    for (let results = await this.#writeBatch(batch, reads); ; results = undefined) {
      const pages = (results ?? (reads.length > 0 ? await this.connection.runTransaction([], reads) : [])) as Row[][];
      if (readsView) this.firstPendingKey = Number(pages.pop() ?? Infinity);
      for (const [index, page] of pages.entries()) logs[index]?.[1].push(...page);
      if (pages.every((page) => page.length < PAGE_ROW_COUNT)) break;
    }
    const rowsByLog: ByLog<Row[]> = Object.fromEntries(logs);
    if (readsView && (rowsByLog.device?.length || this.#markerTermSignal !== this.tabs.termSignal)) {
      [this.#markerTermSignal, this.#needsReservation] = [this.tabs.termSignal, true];
      this.uploadMarker = (await MarkerSlots.read(this.connection)).latest;
    }
    return rowsByLog;
  }

  /** Has no effect at a full quota or in a tab that is not the owner. */
  async #reserveMarkerSlots(): Promise<void> {
    if (this.tabs.termSignal?.aborted !== false) return;
    this.#needsReservation = false;
    const writes = (await MarkerSlots.read(this.connection)).listReservations();
    if (writes.length === 0) return;
    await this.tabs.runOwnerTransaction(writes, []).catch((error) => {
      if (!isQuotaError(error) && !(error instanceof OwnershipLostError)) throw error;
      this.#needsReservation = true;
    });
  }

  /** Without a free slot it returns none, because a store that kept its pending rows might never have space again. */
  async #listMarkerDeletions(marker: UploadMarker): Promise<Operation[]> {
    let deletions = (await MarkerSlots.read(this.connection)).listDeletions(marker);
    if (!deletions) {
      await this.#reserveMarkerSlots();
      deletions = (await MarkerSlots.read(this.connection)).listDeletions(marker);
    }
    this.#needsReservation = true;
    return deletions ?? [];
  }

  /** Stores the deferred checkpoint and batch, and returns the results of reads. Without a write, it returns undefined. */
  async #writeBatch(batch: Batch, reads: readonly Operation[]): Promise<unknown[] | undefined> {
    if (batch.isReadOnly) return undefined;
    const writes = listWrites(batch, this.#deferred);
    const startTime = performance.now();
    // A batch without lastKeys would report the failure of the probe as its own.
    if (writes.length === 0 && this.quotaError && batch.lastKeys && startTime >= this.#probeTime)
      writes.push(...listProbeWrites());
    if (writes.length === 0) return undefined;
    let retryTime = this.#deferred?.retryTime ?? 0;
    if (startTime >= retryTime || batch.append.pending?.length || !batch.lastKeys) {
      try {
        await this.connection.migrateDatabase();
        const results = await (batch.needsOwnership || this.#deferred
          ? this.tabs.runOwnerTransaction(writes, reads)
          : this.connection.runTransaction(writes, reads));
        this.#deferred = this.quotaError = undefined;
        return results;
      } catch (error) {
        if (!isQuotaError(error)) throw error;
        this.quotaError ??= createQuotaError(this.name, error);
        this.#probeTime = performance.now() + PROBE_INTERVAL_MS;
        if (!batch.lastKeys) throw this.quotaError;
        retryTime = performance.now() + RETRY_DELAY_FACTOR * (performance.now() - startTime);
      }
    }
    if (batch.needsOwnership) {
      this.#deferred ??= new DeferredCheckpoint(this.tabs.termSignal);
      this.#deferred.addBatch(batch);
    }
    if (this.#deferred) this.#deferred.retryTime = retryTime;
    const { pending = 0, own = 0 } = this.#deferred?.deletableKeys ?? {};
    const marker = this.#deferred?.uploadMarker;
    await this.#freeSpace([...(marker ? await this.#listMarkerDeletions(marker) : []), deleteRows("pending", pending)]);
    if (this.#deferred) this.#deferred.uploadMarker = undefined;
    if (own <= 0) return undefined;
    const [keptKey = 0] = this.#deferred?.keepsFirstOwnRow
      ? await this.connection.runTransaction([], [readFirstKey("own")])
      : [];
    if (own > Number(keptKey)) await this.#freeSpace([deleteRows("own", own, Number(keptKey) + 1)]);
    return undefined;
  }

  /**
   * Frees space in a transaction that adds nothing, which browsers allow beyond the quota. In Firefox that is
   * the first transaction after a quota error has aborted one, and it rejects additions, so it runs in any case.
   */
  async #freeSpace(deletions: readonly Operation[]): Promise<void> {
    const runDeletion = () => this.connection.runTransaction(deletions, [], false);
    await runDeletion().catch((error) => (isQuotaError(error) ? runDeletion() : Promise.reject(error)));
  }

  async close(): Promise<void> {
    this.connection.close();
    await this.tabs.close();
  }
}
