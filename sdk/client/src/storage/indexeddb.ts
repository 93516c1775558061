import { LinealError } from "../errors.js";
import {
  type Batch,
  type ByLog,
  type Database,
  ignoreQuotaError,
  LOG_NAMES,
  QuotaError,
  type Row,
  type StorageBackend,
} from "./database.js";
import { IndexedDbConnection, type Operation } from "./indexeddb-connection.js";
import { RESERVE_STORE_NAME, waitForResult } from "./indexeddb-open.js";
import { BrowserTabGroup } from "./tab-group.js";

/** Firefox fails a request whose result has about 256 MiB. A row has up to about 1 MiB. */
const PAGE_ROW_COUNT = 128;
/**
 * The rows that hold back space for a checkpoint. Chromium frees the space of a small row only much later, and in
 * Firefox one of 960 KiB cannot reuse the space of deleted rows. journal/full-device-storage.md has the measurements.
 */
const RESERVE_ROW_SIZE = 480 << 10;
const RESERVE_KEYS = [1, 2];
/** A checkpoint deletes about as many bytes as it adds. */
const LARGE_CHECKPOINT_SIZE = 64 << 10;
const PROBE_KEY = 3;
/** The limit of crypto.getRandomValues. */
const MAX_RANDOM_SIZE = 1 << 16;

export interface IndexedDbOptions {
  /**
   * Whether the open calls `navigator.storage.persist()`, so that the browser does not evict pending events. The
   * default is true. Firefox asks the user, so an app may prefer to make that call itself.
   */
  readonly requestPersistence?: boolean;
}

/**
 * Keeps the state in the IndexedDB database of this name. The tabs and workers that open it are one
 * device: one of them, the owner, holds the connection, and another takes over when it closes or is suspended.
 */
export function indexedDbStorage(name: string, { requestPersistence = true }: IndexedDbOptions = {}): StorageBackend {
  return {
    tabGroupName: name,
    async open(initialRows) {
      if (!globalThis.indexedDB || !globalThis.navigator?.locks) {
        throw new LinealError(
          "storage",
          "indexedDbStorage needs IndexedDB and Web Locks, which need https or localhost",
        );
      }
      const database = new IndexedDatabase(await IndexedDbConnection.open(name, initialRows));
      try {
        await Promise.all([database.checkPersistence(requestPersistence), database.createReserve()]);
        return database;
      } catch (error) {
        await database.close();
        throw error;
      }
    },
  };
}

/** Browsers compress the stored values. */
function createIncompressibleBytes(size: number): Uint8Array {
  const bytes = new Uint8Array(size);
  for (let offset = 0; offset < size; offset += MAX_RANDOM_SIZE)
    crypto.getRandomValues(bytes.subarray(offset, offset + MAX_RANDOM_SIZE));
  return bytes;
}

/**
 * Chromium counts deleted rows and undo logs against the quota until a compaction, which a full site cannot
 * cause by writing. The deletion of any database starts one. The name is unique, so that no other tab can block it.
 */
async function compactStorage(): Promise<void> {
  if (!navigator.userAgent?.includes("Chrome")) return;
  const name = `lineal-compaction-${crypto.randomUUID()}`;
  const request = indexedDB.open(name);
  request.onsuccess = () => request.result.close();
  await waitForResult(indexedDB.deleteDatabase(name)).catch(() => {});
}

function listAdditions({ append }: Batch): Operation[] {
  return LOG_NAMES.flatMap((name) =>
    (append[name] ?? []).map((value): Operation => {
      // Cloning a view would store the whole buffer behind it.
      const row = { value: typeof value === "string" ? value : value.slice() };
      return [name, (store) => store.add(row)];
    }),
  );
}

function listDeletions({ deleteThrough }: Batch): Operation[] {
  return LOG_NAMES.filter((name) => deleteThrough[name]).map((name) => [
    name,
    (store) => store.delete(IDBKeyRange.upperBound(deleteThrough[name])),
  ]);
}

/**
 * When the quota aborts a transaction, Chromium's undo log takes twice the space of the rows that it has deleted,
 * until a later compaction. A checkpoint only deletes rows that it supersedes, so that may follow in another.
 */
function needsSeparateDeletion({ append, deleteThrough, needsOwnership, mayUseReserve }: Batch): boolean {
  const addedSize = LOG_NAMES.flatMap((name) => append[name] ?? []).reduce((size, { length }) => size + length, 0);
  return Boolean(needsOwnership && (mayUseReserve || deleteThrough.view || addedSize > LARGE_CHECKPOINT_SIZE));
}

/**
 * Only a checkpoint deletes pending rows, and a browser counts its additions but not its deletions against the
 * quota. So a reserve holds space for it. Commits require the reserve, and the owner deletes it for a checkpoint that
 * does not fit otherwise.
 */
class IndexedDatabase implements Database {
  readonly tabs: BrowserTabGroup;
  isPersistent = false;
  onStateChanged: (() => void) | undefined;
  /** The term in which this tab knows that the reserve exists. */
  #reserveTermSignal: AbortSignal | undefined;

  constructor(readonly connection: IndexedDbConnection) {
    this.tabs = new BrowserTabGroup(connection.name, connection);
    connection.onInvalidated = () => this.onStateChanged?.();
  }

  /** Does not wait for the request, which may wait for the user. A worker cannot make one. */
  async checkPersistence(mayRequest: boolean): Promise<void> {
    const { storage } = navigator as { storage?: Partial<StorageManager> };
    this.isPersistent = (await storage?.persisted?.().catch(() => false)) ?? false;
    if (this.isPersistent || !mayRequest) return;
    const recordAnswer = (isGranted: boolean) => {
      this.isPersistent = isGranted;
      if (isGranted) this.onStateChanged?.();
    };
    storage?.persist?.().then(recordAnswer, () => {});
  }

  async runBatch(batch: Batch): Promise<ByLog<Row[]>> {
    await this.connection.reopenIfNeeded();
    const names = LOG_NAMES.filter((name) => name in batch.readAfter && this.connection.hasStore(name));
    const logs = names.map((name) => [name, [] as Row[]] as const);
    const reads = logs.map(([name, rows]): Operation => {
      const getRange = () => IDBKeyRange.lowerBound(rows.at(-1)?.key ?? batch.readAfter[name], true);
      return [name, (store) => store.getAll(getRange(), PAGE_ROW_COUNT)];
    });
    // Rows never change, and the last transaction reaches the end of every log, so the pages are consistent.
    for (let results = await this.#writeBatch(batch, reads); ; results = undefined) {
      const pages = (results ?? (reads.length > 0 ? await this.connection.runTransaction([], reads) : [])) as Row[][];
      for (const [index, page] of pages.entries()) logs[index]?.[1].push(...page);
      if (pages.every((page) => page.length < PAGE_ROW_COUNT)) return Object.fromEntries(logs);
    }
  }

  /** Returns the results of reads, or undefined if they have not run. */
  async #writeBatch(batch: Batch, reads: readonly Operation[]): Promise<unknown[] | undefined> {
    const [additions, deletions] = [listAdditions(batch), listDeletions(batch)];
    if (additions.length === 0) return this.#freeSpace(deletions);
    await this.connection.migrateDatabase();
    if (batch.append.pending?.length || batch.append.download?.length) await this.#requireReserve();
    if (batch.mayUseReserve) {
      this.#reserveTermSignal = undefined;
      await this.#freeSpace(RESERVE_KEYS.map((key) => [RESERVE_STORE_NAME, (store) => store.delete(key)]));
      await compactStorage();
    }
    if (needsSeparateDeletion(batch)) {
      await this.tabs.runOwnerTransaction(additions, []);
      // The checkpoint is stored, and a later one repeats the deletions.
      return this.#freeSpace(deletions).catch(ignoreQuotaError) as Promise<undefined>;
    }
    const writes = [...additions, ...deletions];
    return batch.needsOwnership
      ? this.tabs.runOwnerTransaction(writes, reads)
      : this.connection.runTransaction(writes, reads);
  }

  async #hasReserve(): Promise<boolean> {
    const [count] = await this.connection.runTransaction([], [[RESERVE_STORE_NAME, (store) => store.count()]]);
    return count !== 0;
  }

  async #addReserve(): Promise<void> {
    const bytes = createIncompressibleBytes(RESERVE_ROW_SIZE);
    await this.connection.runTransaction(
      RESERVE_KEYS.map((key) => [RESERVE_STORE_NAME, (store) => store.put(bytes, key)]),
    );
  }

  /** Lets a new tab commit without waiting for an owner. */
  async createReserve(): Promise<void> {
    if (this.connection.hasStore(RESERVE_STORE_NAME) && !(await this.#hasReserve()))
      await this.#addReserve().catch(ignoreQuotaError);
  }

  /** Another tab would take back the space that the owner has freed for its checkpoint, so only the owner adds it. */
  async #requireReserve(): Promise<void> {
    if (this.#reserveTermSignal?.aborted === false) return;
    const { termSignal } = this.tabs;
    if (!(await this.#hasReserve())) {
      if (termSignal?.aborted !== false) throw new QuotaError(this.connection.name);
      await this.#addReserve();
    }
    this.#reserveTermSignal = termSignal;
  }

  async checkSpace(size: number): Promise<void> {
    await this.connection.migrateDatabase();
    const deleteProbe: Operation = [RESERVE_STORE_NAME, (store) => store.delete(PROBE_KEY)];
    // Chromium measures the site's usage again only after a transaction has succeeded.
    if (size > 0) await this.#freeSpace([deleteProbe]).then(compactStorage);
    // A former owner may have deleted the reserve for a checkpoint, before it learned of this term.
    this.#reserveTermSignal = undefined;
    await this.#requireReserve();
    if (size === 0) return;
    const bytes = createIncompressibleBytes(size);
    await this.connection.runTransaction([[RESERVE_STORE_NAME, (store) => store.put(bytes, PROBE_KEY)], deleteProbe]);
  }

  /**
   * Runs a transaction that adds nothing, which browsers allow beyond the quota. In Firefox that is
   * the first transaction after a quota error has aborted one.
   */
  async #freeSpace(deletions: readonly Operation[]): Promise<undefined> {
    if (deletions.length === 0) return;
    const runDeletion = () => this.connection.runTransaction(deletions, [], false);
    await runDeletion().catch((error) => (error instanceof QuotaError ? runDeletion() : Promise.reject(error)));
  }

  async close(): Promise<void> {
    this.onStateChanged = undefined;
    this.connection.close();
    await this.tabs.close();
  }
}
