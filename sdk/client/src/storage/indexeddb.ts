import { type IDBPDatabase, type IDBPTransaction, openDB, unwrap } from "idb";
import { LinealError } from "../errors.js";
import {
  type Batch,
  type ByLog,
  type Database,
  FORMAT_VERSION,
  LOG_NAMES,
  type LogName,
  type Row,
  type StorageBackend,
  type TabGroup,
} from "./database.js";

/**
 * Keeps the state in the IndexedDB database of this name. The tabs and workers that open it are one
 * device: one of them, the owner, holds the connection, and another takes over when it closes.
 */
export function indexedDbStorage(name: string): StorageBackend {
  return {
    async open(initialRows) {
      if (!globalThis.indexedDB || !globalThis.navigator?.locks) {
        throw new LinealError(
          "storage",
          "indexedDbStorage needs IndexedDB and Web Locks, which need https or localhost",
        );
      }
      const database = await openDB(name, FORMAT_VERSION, {
        upgrade(created, _oldVersion, _newVersion, transaction) {
          // openDB reports a failure of this transaction.
          transaction.done.catch(() => {});
          for (const logName of LOG_NAMES) created.createObjectStore(logName, { keyPath: "key", autoIncrement: true });
          appendRows(transaction, initialRows);
        },
        // Another tab deletes or upgrades the database. The next batch then fails.
        blocking: () => database.close(),
      });
      if (!LOG_NAMES.every((logName) => database.objectStoreNames.contains(logName))) {
        database.close();
        throw new LinealError("invalid", `the IndexedDB database "${name}" belongs to another application`);
      }
      return new IndexedDatabase(database, new BrowserTabGroup(`lineal:${name}`));
    },
  };
}

type Transaction = IDBPTransaction<unknown, string[], IDBTransactionMode>;

/** The requests are not wrapped in promises, because the transaction reports their failure. */
function getRawStore(transaction: Transaction, name: LogName): IDBObjectStore {
  return unwrap(transaction).objectStore(name);
}

function appendRows(transaction: Transaction, append: Batch["append"]): void {
  for (const name of LOG_NAMES) {
    for (const value of append[name] ?? []) {
      // Cloning a view would store the whole buffer behind it.
      getRawStore(transaction, name).add({ value: typeof value === "string" ? value : value.slice() });
    }
  }
}

class IndexedDatabase implements Database {
  constructor(
    readonly database: IDBPDatabase,
    readonly tabs: BrowserTabGroup,
  ) {}

  async runBatch({ append, deleteThrough, readAfter }: Batch): Promise<ByLog<Row[]>> {
    const isWrite = LOG_NAMES.some((name) => append[name]?.length || deleteThrough[name]);
    const transaction = this.database.transaction([...LOG_NAMES], isWrite ? "readwrite" : "readonly", {
      durability: "strict",
    });
    const reads: [LogName, IDBRequest<Row[]>][] = [];
    try {
      appendRows(transaction, append);
      for (const name of LOG_NAMES) {
        const [deletedKey, knownKey] = [deleteThrough[name], readAfter[name]];
        if (deletedKey) getRawStore(transaction, name).delete(IDBKeyRange.upperBound(deletedKey));
        if (knownKey !== undefined)
          reads.push([name, getRawStore(transaction, name).getAll(IDBKeyRange.lowerBound(knownKey, true))]);
      }
    } catch (error) {
      // The requests before the failed one would otherwise commit.
      transaction.done.catch(() => {});
      transaction.abort();
      throw error;
    }
    await transaction.done;
    return Object.fromEntries(reads.map(([name, request]) => [name, request.result]));
  }

  async close(): Promise<void> {
    this.database.close();
    this.tabs.close();
  }
}

/** The browser releases a Web Lock when its tab closes or crashes, so ownership needs no timeout. */
class BrowserTabGroup implements TabGroup {
  readonly #channel: BroadcastChannel;
  readonly #released = new AbortController();

  constructor(readonly name: string) {
    this.#channel = new BroadcastChannel(name);
  }

  tryAcquire(): Promise<boolean> {
    return new Promise((resolve, reject) => {
      const onResult = (lock: Lock | null) => {
        resolve(lock !== null);
        return lock && this.#waitForRelease();
      };
      navigator.locks.request(this.name, { ifAvailable: true }, onResult).catch(reject);
    });
  }

  acquire(onAcquired: () => void): void {
    const onGranted = () => {
      onAcquired();
      return this.#waitForRelease();
    };
    // The request is rejected when release aborts it.
    navigator.locks.request(this.name, { signal: this.#released.signal }, onGranted).catch(() => {});
  }

  async #waitForRelease(): Promise<void> {
    const { signal } = this.#released;
    if (!signal.aborted) await new Promise((resolve) => signal.addEventListener("abort", resolve));
  }

  release(): void {
    this.#released.abort();
  }

  broadcast(message: unknown): void {
    this.#channel.postMessage(message);
  }

  listen(onMessage: (message: unknown) => void): void {
    this.#channel.onmessage = ({ data }) => onMessage(data);
  }

  close(): void {
    this.release();
    this.#channel.close();
  }
}
