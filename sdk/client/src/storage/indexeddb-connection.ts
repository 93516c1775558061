// Opens an IndexedDB database, and runs transactions that are atomic in every browser.
import { getMessage, LinealError } from "../errors.js";
import { type Batch, FORMAT_VERSION, LOG_NAMES, OLDEST_FORMAT_VERSION } from "./database.js";

/** The object store with one key for each owner so far. None is deleted, because any owner may still resume. */
export const TERM_STORE_NAME = "terms";
const STORE_NAMES = [...LOG_NAMES, TERM_STORE_NAME];
const OLDEST_STORE_NAMES = ["device", "pending", "view", "confirmed", "outcomes", "drops", TERM_STORE_NAME];

export type Operation = readonly [storeName: string, sendRequest: (store: IDBObjectStore) => IDBRequest];

export function hasName(error: unknown, name: string): boolean {
  return (error as Error | undefined)?.name === name;
}

export function isQuotaError(error: unknown): boolean {
  return hasName(error, "QuotaExceededError");
}

function hasStores(database: IDBDatabase, storeNames: readonly string[]): boolean {
  return storeNames.every((storeName) => database.objectStoreNames.contains(storeName));
}

/** With an undefined version, an older database is not migrated. */
async function openDatabase(name: string, version: number | undefined, initialRows?: Batch["append"]) {
  const formatError = new LinealError(
    "invalid",
    `the IndexedDB database "${name}" belongs to another application or lacks format version ${OLDEST_FORMAT_VERSION} to ${FORMAT_VERSION}`,
  );
  let isForeign = false;
  let upgrade: IDBTransaction | undefined;
  const request = indexedDB.open(name, version);
  request.onupgradeneeded = ({ oldVersion }) => {
    const created = request.result;
    // request reports that this transaction was aborted, but not why.
    upgrade = request.transaction as IDBTransaction;
    isForeign = oldVersion > 0 && (oldVersion < OLDEST_FORMAT_VERSION || !hasStores(created, OLDEST_STORE_NAMES));
    if (isForeign || (oldVersion === 0 && !initialRows)) return upgrade.abort();
    for (const logName of LOG_NAMES.filter((logName) => !hasStores(created, [logName]))) {
      const store = created.createObjectStore(logName, { keyPath: "key", autoIncrement: true });
      if (oldVersion === 0) for (const value of initialRows?.[logName] ?? []) store.add({ value });
    }
    if (oldVersion === 0) created.createObjectStore(TERM_STORE_NAME);
  };
  const database = await waitForResult(request).catch((error) => {
    throw isForeign || hasName(error, "VersionError") ? formatError : (upgrade?.error ?? error);
  });
  // Another tab deletes or upgrades the database. The next transaction then fails.
  database.onversionchange = () => database.close();
  if (hasStores(database, version ? STORE_NAMES : OLDEST_STORE_NAMES)) return database;
  database.close();
  throw formatError;
}

export class IndexedDbConnection {
  #database: IDBDatabase;
  #isCommitAtomic: boolean | undefined;

  private constructor(database: IDBDatabase) {
    this.#database = database;
  }

  /** If the quota has no space for the migration, it is left to migrateDatabase. */
  static async open(name: string, initialRows?: Batch["append"]): Promise<IndexedDbConnection> {
    try {
      return new IndexedDbConnection(await openDatabase(name, FORMAT_VERSION, initialRows));
    } catch (error) {
      if (!isQuotaError(error)) throw error;
      return new IndexedDbConnection(await openDatabase(name, undefined).catch(() => Promise.reject(error)));
    }
  }

  /** Must succeed before rows are added to a log. */
  async migrateDatabase(): Promise<void> {
    const { name, version } = this.#database;
    if (version === FORMAT_VERSION) return;
    try {
      this.#database = await openDatabase(name, FORMAT_VERSION);
    } catch (error) {
      this.#database = await openDatabase(name, undefined);
      throw error;
    }
  }

  hasStore(storeName: string): boolean {
    return hasStores(this.#database, [storeName]);
  }

  /**
   * Applies all writes or none, and returns the results of reads.
   *
   * Without a call of commit, a transaction waits for its tab, and blocks the others while that is suspended.
   * After the call, Firefox aborts only if the last request fails, which is safe only for a single write.
   * The probe for that adds rows, so mayProbe must be false for deletions at a full quota.
   */
  async runTransaction(
    writes: readonly Operation[],
    reads: readonly Operation[] = [],
    mayProbe = true,
  ): Promise<unknown[]> {
    try {
      return await this.#attemptTransaction(writes, reads, mayProbe);
    } catch (error) {
      // In Firefox, the first write transaction after any abort by the quota rejects additions.
      if (hasName(error, "InvalidStateError")) return this.#attemptTransaction(writes, reads, mayProbe);
      throw error;
    }
  }

  async #attemptTransaction(
    writes: readonly Operation[],
    reads: readonly Operation[],
    mayProbe: boolean,
  ): Promise<unknown[]> {
    if (writes.length > 1 && mayProbe) this.#isCommitAtomic ??= await this.#probeCommit();
    try {
      return await this.#sendRequests(writes, reads, writes.length <= 1 || Boolean(this.#isCommitAtomic));
    } catch (error) {
      // Chromium has aborted the transaction, because this tab was stopped before its call of commit.
      if (hasName(error, "TimeoutError")) return this.runTransaction(writes, reads, mayProbe);
      throw error;
    }
  }

  /** Reports whether a failed request aborts a transaction after commit. It changes nothing: no term has the key 0. */
  async #probeCommit(): Promise<boolean> {
    const transaction = this.#database.transaction(TERM_STORE_NAME, "readwrite");
    const store = transaction.objectStore(TERM_STORE_NAME);
    store.add(true, 0);
    store.add(true, 0);
    store.delete(0);
    transaction.commit();
    await waitForEnd(transaction);
    if (isQuotaError(transaction.error)) throw transaction.error;
    return hasName(transaction.error, "ConstraintError");
  }

  async #sendRequests(writes: readonly Operation[], reads: readonly Operation[], callsCommit: boolean) {
    const operations = [...writes, ...reads];
    const storeNames = new Set(operations.map(([storeName]) => storeName));
    const transaction = this.#database.transaction([...storeNames], writes.length > 0 ? "readwrite" : "readonly", {
      durability: "strict",
    });
    let requests: IDBRequest[];
    try {
      requests = operations.map(([storeName, sendRequest]) => sendRequest(transaction.objectStore(storeName)));
    } catch (error) {
      // The requests before the failed one would otherwise commit.
      transaction.abort();
      throw error;
    }
    if (callsCommit) {
      transaction.commit();
      // When Chromium aborts, this error of a remaining request can arrive first and replace the cause.
      transaction.onerror = (event) => {
        if (hasName((event.target as IDBRequest).error, "InvalidStateError")) event.preventDefault();
      };
    }
    // After commit, Chromium can report completion before it has loaded the large rows.
    const results = Promise.all(requests.slice(writes.length).map(waitForResult));
    results.catch(() => {});
    const isComplete = await waitForEnd(transaction);
    const writeErrors = requests
      .slice(0, writes.length)
      .map((request) => request.readyState === "done" && request.error);
    const errors = [transaction.error, ...writeErrors].filter(Boolean);
    // Browsers report the cause on the transaction or on a request, and a generic error on the rest.
    const cause = errors.find((error) => !hasName(error, "AbortError") && !hasName(error, "UnknownError")) ?? errors[0];
    if (cause || !isComplete) throw cause ?? new Error("the transaction was aborted");
    // The writes are stored, so this must not look like the error of an aborted transaction.
    return results.catch((error) => Promise.reject(new Error(`read rows: ${getMessage(error)}`, { cause: error })));
  }

  close(): void {
    this.#database.close();
  }
}

function waitForResult<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });
}

/** Returns false if transaction was aborted. */
function waitForEnd(transaction: IDBTransaction): Promise<boolean> {
  return new Promise((resolve) => {
    transaction.oncomplete = () => resolve(true);
    transaction.onabort = () => resolve(false);
  });
}
