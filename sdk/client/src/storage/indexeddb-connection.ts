// Runs IndexedDB transactions that are atomic in every browser.
import { getMessage, LinealError } from "../errors.js";
import { type Batch, FORMAT_VERSION, QuotaError } from "./database.js";
import {
  convertQuotaError,
  hasName,
  hasStores,
  openDatabase,
  TERM_STORE_NAME,
  waitForResult,
} from "./indexeddb-open.js";

export type Operation = readonly [storeName: string, sendRequest: (store: IDBObjectStore) => IDBRequest];

export class IndexedDbConnection {
  /** Reports that every later transaction fails. */
  onInvalidated: (() => void) | undefined;
  #database!: IDBDatabase;
  /** Whether #database was closed for a migration, which may have failed. */
  #needsReopen = false;
  #closeError: LinealError | undefined;
  #isCommitAtomic: boolean | undefined;

  private constructor(readonly name: string) {}

  /** If the quota has no space for the migration, it is left to migrateDatabase. */
  static async open(name: string, initialRows?: Batch["append"]): Promise<IndexedDbConnection> {
    const connection = new IndexedDbConnection(name);
    await connection.#connect(FORMAT_VERSION, initialRows).catch(async (error) => {
      if (!(error instanceof QuotaError)) throw error;
      await connection.#connect(undefined).catch(() => Promise.reject(error));
    });
    return connection;
  }

  async #connect(version: number | undefined, initialRows?: Batch["append"]): Promise<void> {
    const database = await openDatabase(this.name, version, initialRows);
    [this.#database, this.#needsReopen] = [database, false];
    database.onclose = () => this.#invalidate("storage", "was deleted or closed by the browser");
    database.onversionchange = ({ newVersion }) => {
      database.close();
      if (newVersion === FORMAT_VERSION) this.#needsReopen = true;
      else if (newVersion === null) this.#invalidate("storage", "was deleted");
      else this.#invalidate("newer_version", `is being upgraded to format version ${newVersion} by another tab`);
    };
  }

  #invalidate(code: LinealError["code"], event: string): void {
    this.#closeError ??= new LinealError(code, `the IndexedDB database "${this.name}" ${event}; reload the page`);
    this.onInvalidated?.();
  }

  /** Must succeed before rows are added to a log. */
  async migrateDatabase(): Promise<void> {
    if (this.#database.version < FORMAT_VERSION && !this.#closeError) await this.#connect(FORMAT_VERSION);
  }

  hasStore(storeName: string): boolean {
    return hasStores(this.#database, [storeName]);
  }

  /** Must precede hasStore, which would miss the object stores of another tab's migration. */
  async reopenIfNeeded(): Promise<void> {
    if (this.#needsReopen) await this.#connect(undefined);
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
    const attemptTransaction = () => this.#attemptTransaction(writes, reads, mayProbe);
    // In Firefox, the first write transaction after any abort by the quota rejects additions.
    return attemptTransaction()
      .catch((error) => (hasName(error, "InvalidStateError") ? attemptTransaction() : Promise.reject(error)))
      .catch((error) => Promise.reject(this.#closeError ?? convertQuotaError(this.name, error)));
  }

  async #attemptTransaction(
    writes: readonly Operation[],
    reads: readonly Operation[],
    mayProbe: boolean,
  ): Promise<unknown[]> {
    await this.reopenIfNeeded();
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
    if (hasName(transaction.error, "QuotaExceededError")) throw transaction.error;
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

/** Returns false if transaction was aborted. */
function waitForEnd(transaction: IDBTransaction): Promise<boolean> {
  return new Promise((resolve) => {
    transaction.oncomplete = () => resolve(true);
    transaction.onabort = () => resolve(false);
  });
}
