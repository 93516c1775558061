import { type IDBPDatabase, type IDBPTransaction, openDB, unwrap, wrap } from "idb";
import { LinealError } from "../errors.js";
import {
  type Batch,
  type ByLog,
  type Database,
  FORMAT_VERSION,
  LOG_NAMES,
  type LogName,
  OLDEST_FORMAT_VERSION,
  OwnershipLostError,
  type Row,
  type StorageBackend,
} from "./database.js";
import { BrowserTabGroup, TERM_STORE_NAME } from "./tab-group.js";

const STORE_NAMES = [...LOG_NAMES, TERM_STORE_NAME];
const OLDEST_STORE_NAMES = ["device", "pending", "view", "confirmed", "outcomes", "drops", TERM_STORE_NAME];

/**
 * Keeps the state in the IndexedDB database of this name. The tabs and workers that open it are one
 * device: one of them, the owner, holds the connection, and another takes over when it closes or is suspended.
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
      const createFormatError = () =>
        new LinealError(
          "invalid",
          `the IndexedDB database "${name}" belongs to another application or lacks format version ${OLDEST_FORMAT_VERSION} to ${FORMAT_VERSION}`,
        );
      let isForeign = false;
      const database = await openDB(name, FORMAT_VERSION, {
        upgrade(created, oldVersion, _newVersion, transaction) {
          // openDB reports a failure of this transaction.
          transaction.done.catch(() => {});
          const hasStore = (storeName: string) => created.objectStoreNames.contains(storeName);
          isForeign = oldVersion > 0 && (oldVersion < OLDEST_FORMAT_VERSION || !OLDEST_STORE_NAMES.every(hasStore));
          if (isForeign) return transaction.abort();
          for (const logName of LOG_NAMES)
            if (!hasStore(logName)) created.createObjectStore(logName, { keyPath: "key", autoIncrement: true });
          if (oldVersion > 0) return;
          created.createObjectStore(TERM_STORE_NAME);
          appendRows(transaction, initialRows);
        },
        // Another tab deletes or upgrades the database. The next batch then fails.
        blocking: () => database.close(),
      }).catch((error) => {
        throw isForeign || error?.name === "VersionError" ? createFormatError() : error;
      });
      if (!STORE_NAMES.every((storeName) => database.objectStoreNames.contains(storeName))) {
        database.close();
        throw createFormatError();
      }
      return new IndexedDatabase(database, new BrowserTabGroup(database));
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

  async runBatch({ append, deleteThrough, readAfter, needsOwnership }: Batch): Promise<ByLog<Row[]>> {
    const isWrite = needsOwnership || LOG_NAMES.some((name) => append[name]?.length || deleteThrough[name]);
    const transaction = this.database.transaction(STORE_NAMES, isWrite ? "readwrite" : "readonly", {
      durability: "strict",
    });
    const reads: [LogName, IDBRequest<Row[]>][] = [];
    const fence = needsOwnership ? this.tabs.addFence(unwrap(transaction)) : undefined;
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
    // Otherwise the transaction would wait for this tab, and block the others while it is suspended.
    transaction.commit();
    // After commit, Chromium can report completion before it has loaded the large rows.
    const results = Promise.all(reads.map(async ([name, request]) => [name, await wrap(request)] as const));
    try {
      return Object.fromEntries((await Promise.all([results, transaction.done]))[0]);
    } catch (error) {
      await transaction.done.catch(() => {});
      throw fence?.error?.name === "ConstraintError" ? new OwnershipLostError() : (transaction.error ?? error);
    }
  }

  async close(): Promise<void> {
    this.database.close();
    this.tabs.close();
  }
}
