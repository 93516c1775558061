import { OwnershipLostError, QuotaError, type TabGroup } from "./database.js";
import type { IndexedDbConnection, Operation } from "./indexeddb-connection.js";
import { hasName, TERM_STORE_NAME } from "./indexeddb-open.js";

/** A tab that has waited longer for an answer may have been suspended for long enough to lose its lock. */
const MAX_LOCK_QUERY_DURATION_MS = 2000;

function readLastKey(storeName: string): Operation {
  return [storeName, (store) => store.openKeyCursor(null, "prev")];
}

function getCursorKey(cursor: unknown): number {
  return Number((cursor as IDBCursor | null)?.key ?? 0);
}

function formatVersionPrefix(groupName: string): string {
  return `lineal-version:${JSON.stringify(groupName)}:`;
}

function addTerm(termNumber: number): Operation {
  return [TERM_STORE_NAME, (store) => store.add(true, termNumber)];
}

/**
 * A Web Lock selects the owner, and the browser releases it when its tab closes or crashes. A suspended
 * tab keeps its lock, so another may steal it. The former owner can resume before it learns of that.
 * Each owner therefore stores the next term number, and its checkpoints fail once a later one exists.
 * At a full quota the successor cannot store its number, so an owner also asks who holds the lock.
 */
export class BrowserTabGroup implements TabGroup {
  readonly #name: string;
  readonly #channel: BroadcastChannel;
  #releaseVersion: (() => Promise<unknown>) | undefined;
  /** The browser's ID of this tab or worker. */
  #holderId: Promise<string | undefined> | undefined;
  #termNumber = 0;
  /** The last key of the view log at the start of a term whose number has not yet fit into the quota. */
  #unfencedViewKey: number | undefined;
  /** The signal of the last term that this tab has owned. */
  termSignal: AbortSignal | undefined;

  constructor(
    readonly groupName: string,
    readonly connection: IndexedDbConnection,
  ) {
    this.#name = `lineal:${groupName}`;
    this.#channel = new BroadcastChannel(this.#name);
  }

  async acquire(mode: "if_free" | "wait" | "steal", term: AbortController): Promise<boolean> {
    const { signal } = term;
    const options = { if_free: { ifAvailable: true }, wait: { signal }, steal: { steal: true } }[mode];
    const isLocked = await new Promise<boolean>((resolve, reject) => {
      const holdLock = (lock: Lock | null) => {
        resolve(lock !== null);
        return lock && !signal.aborted && new Promise((release) => signal.addEventListener("abort", release));
      };
      navigator.locks.request(this.#name, options, holdLock).catch((error) => {
        // The wait was aborted, or the lock was stolen.
        if (error.name === "AbortError") resolve(false);
        else reject(error);
        term.abort();
      });
    });
    if (isLocked) {
      this.termSignal = signal;
      this.#holderId = this.#findHolderId().catch(() => undefined);
    }
    while (isLocked && !signal.aborted) if (await this.#storeNextTerm()) return true;
    return false;
  }

  async #findHolderId(): Promise<string | undefined> {
    for (;;) {
      const startTime = performance.now();
      const { held = [] } = await navigator.locks.query();
      if (performance.now() - startTime < MAX_LOCK_QUERY_DURATION_MS)
        return held.find(({ name }) => name === this.#name)?.clientId;
    }
  }

  /** Returns false if another tab has stored the same number. */
  async #storeNextTerm(): Promise<boolean> {
    const cursors = await this.connection.runTransaction([], [TERM_STORE_NAME, "view"].map(readLastKey));
    this.#termNumber = getCursorKey(cursors[0]) + 1;
    this.#unfencedViewKey = undefined;
    try {
      await this.connection.runTransaction([addTerm(this.#termNumber)]);
    } catch (error) {
      if (hasName(error, "ConstraintError")) return false;
      if (!(error instanceof QuotaError)) throw error;
      // Only an owner can upload the events that fill the quota.
      this.#unfencedViewKey = getCursorKey(cursors[1]);
    }
    return true;
  }

  /** Is like runTransaction, but throws OwnershipLostError if there is a later owner. */
  async runOwnerTransaction(writes: readonly Operation[], reads: readonly Operation[]): Promise<unknown[]> {
    const holderId = await this.#holderId;
    if (holderId !== undefined && holderId !== (await this.#findHolderId())) throw new OwnershipLostError();
    const nextNumber = this.#termNumber + 1;
    const fence: Operation[] = [addTerm(nextNumber), [TERM_STORE_NAME, (store) => store.delete(nextNumber)]];
    try {
      if (this.#unfencedViewKey !== undefined) {
        const [cursor] = await this.connection.runTransaction([addTerm(this.#termNumber)], [readLastKey("view")]);
        // Until now, the former owner could store a checkpoint.
        if (getCursorKey(cursor) !== this.#unfencedViewKey) throw new OwnershipLostError();
        this.#unfencedViewKey = undefined;
      }
      return await this.connection.runTransaction([...fence, ...writes], reads);
    } catch (error) {
      throw hasName(error, "ConstraintError") ? new OwnershipLostError() : error;
    }
  }

  announceVersion(reducerVersion: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const holdLock = () =>
        new Promise<void>((release) => {
          this.#releaseVersion = () => Promise.all([release(), request]);
          resolve();
        });
      const request: Promise<unknown> = navigator.locks
        .request(formatVersionPrefix(this.groupName) + reducerVersion, { mode: "shared" }, holdLock)
        .catch(reject);
    });
  }

  async findNewestVersion(tabGroupName?: string): Promise<number> {
    return Math.max(0, ...(await this.listVersions(tabGroupName)));
  }

  async listVersions(tabGroupName = this.groupName): Promise<number[]> {
    const { held = [] } = await navigator.locks.query();
    const prefix = formatVersionPrefix(tabGroupName);
    return held.flatMap(({ name = "" }) => (name.startsWith(prefix) ? Number(name.slice(prefix.length)) : []));
  }

  broadcast(message: unknown): void {
    this.#channel.postMessage(message);
  }

  listen(onMessage: (message: unknown) => void): void {
    this.#channel.onmessage = ({ data }) => onMessage(data);
  }

  async close(): Promise<void> {
    this.#channel.close();
    await this.#releaseVersion?.();
  }
}
