// Opens, creates and migrates an IndexedDB database. Its version fences the tabs of other releases of the SDK.
import { LinealError } from "../errors.js";
import { type Batch, FORMAT_VERSION, LOG_NAMES, OLDEST_FORMAT_VERSION, QuotaError } from "./database.js";

/** The object store with one key for each owner so far. None is deleted, because any owner may still resume. */
export const TERM_STORE_NAME = "terms";
export const RESERVE_STORE_NAME = "reserve";
const STORE_NAMES = [...LOG_NAMES, TERM_STORE_NAME, RESERVE_STORE_NAME];
const OLDEST_STORE_NAMES = ["device", "pending", "view", "confirmed", "outcomes", "drops", TERM_STORE_NAME];
/** How long a migration waits for the tabs of an earlier release to close the database. */
const BLOCKED_TIMEOUT_MS = 5000;

export function hasName(error: unknown, name: string): boolean {
  return (error as Error | undefined)?.name === name;
}

/** Returns a QuotaError for that of the browser, and any other error as it is. */
export function convertQuotaError(name: string, cause: unknown): unknown {
  return hasName(cause, "QuotaExceededError") ? new QuotaError(name, cause) : cause;
}

export function hasStores(database: IDBDatabase, storeNames: readonly string[]): boolean {
  return storeNames.every((storeName) => database.objectStoreNames.contains(storeName));
}

export function waitForResult<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });
}

/** With an undefined version, an older database is not migrated. Without initialRows, none is created. */
export async function openDatabase(
  name: string,
  version: number | undefined,
  initialRows?: Batch["append"],
): Promise<IDBDatabase> {
  const formatError = new LinealError(
    "invalid",
    `the IndexedDB database "${name}" belongs to another application, or to a later release of the SDK: expected format version ${OLDEST_FORMAT_VERSION} to ${FORMAT_VERSION}`,
  );
  let isForeign = false;
  let upgrade: IDBTransaction | undefined;
  const request = indexedDB.open(name, version);
  request.onupgradeneeded = ({ oldVersion }) => {
    // request reports that this transaction was aborted, but not why.
    upgrade = request.transaction as IDBTransaction;
    isForeign =
      oldVersion > 0 && (oldVersion < OLDEST_FORMAT_VERSION || !hasStores(request.result, OLDEST_STORE_NAMES));
    if (isForeign || (oldVersion === 0 && !initialRows)) upgrade.abort();
    else upgradeSchema(upgrade, oldVersion === 0 ? initialRows : undefined);
  };
  const database = await waitUnlessBlocked(name, request).catch((error) => {
    throw isForeign || hasName(error, "VersionError") ? formatError : convertQuotaError(name, upgrade?.error ?? error);
  });
  if (database.version <= FORMAT_VERSION && hasStores(database, version ? STORE_NAMES : OLDEST_STORE_NAMES))
    return database;
  database.close();
  throw formatError;
}

function upgradeSchema(upgrade: IDBTransaction, initialRows: Batch["append"] = {}): void {
  const { db: database } = upgrade;
  for (const name of LOG_NAMES.filter((name) => !hasStores(database, [name]))) {
    const store = database.createObjectStore(name, { keyPath: "key", autoIncrement: true });
    for (const value of initialRows[name] ?? []) store.add({ value });
  }
  for (const name of [TERM_STORE_NAME, RESERVE_STORE_NAME])
    if (!hasStores(database, [name])) database.createObjectStore(name);
  // Format version 3 had rows without content at negative keys.
  upgrade.objectStore("device").delete(IDBKeyRange.upperBound(0));
}

/**
 * The event `blocked` does not suffice: a browser sends none while the other tab is suspended, or to a request that
 * is queued behind a blocked one. The timeout alone does not either, because a large database can open slowly.
 */
function waitUnlessBlocked(name: string, request: IDBOpenDBRequest): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    let isBlocked = false;
    request.onblocked = () => (isBlocked = true);
    const isOutdated = async () =>
      (await indexedDB.databases?.())?.some((entry) => entry.name === name && Number(entry.version) < FORMAT_VERSION);
    const timer = setTimeout(async () => {
      if (!(isBlocked || (await isOutdated().catch(() => false))) || request.readyState === "done") return;
      // A request cannot be cancelled.
      request.onupgradeneeded = () => request.transaction?.abort();
      request.onsuccess = () => request.result.close();
      const message = `a tab with an earlier release of the SDK has the IndexedDB database "${name}" open; close or reload the other tabs of this site`;
      reject(new LinealError("locked", message));
    }, BLOCKED_TIMEOUT_MS);
    waitForResult(request)
      .then(resolve, reject)
      .finally(() => clearTimeout(timer));
  });
}
