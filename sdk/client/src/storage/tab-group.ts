import { type IDBPDatabase, unwrap } from "idb";
import type { TabGroup } from "./database.js";

/** The object store with one key for each owner so far. None is deleted, because any owner may still resume. */
export const TERM_STORE_NAME = "terms";

/**
 * A Web Lock selects the owner, and the browser releases it when its tab closes or crashes. A suspended
 * tab keeps its lock, so another may steal it. The former owner can resume before it learns of that.
 * Each owner therefore stores the next term number, and its checkpoints fail once a later one exists.
 */
export class BrowserTabGroup implements TabGroup {
  readonly #name: string;
  readonly #channel: BroadcastChannel;
  #termNumber = 0;

  constructor(readonly database: IDBPDatabase) {
    this.#name = `lineal:${database.name}`;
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
    while (isLocked && !signal.aborted) if (await this.#storeNextTerm()) return true;
    return false;
  }

  /** Returns false if another tab has stored the same number. */
  async #storeNextTerm(): Promise<boolean> {
    const last = await this.database.transaction(TERM_STORE_NAME).store.openKeyCursor(null, "prev");
    this.#termNumber = Number(last?.key ?? 0) + 1;
    const transaction = this.database.transaction(TERM_STORE_NAME, "readwrite");
    const request = unwrap(transaction.store).add(true, this.#termNumber);
    transaction.commit();
    await transaction.done.catch((error) => request.error?.name === "ConstraintError" || Promise.reject(error));
    return !request.error;
  }

  /** Returns a request that aborts transaction with a ConstraintError if there is a later owner. */
  addFence(transaction: IDBTransaction): IDBRequest {
    const terms = transaction.objectStore(TERM_STORE_NAME);
    const request = terms.add(true, this.#termNumber + 1);
    terms.delete(this.#termNumber + 1);
    return request;
  }

  broadcast(message: unknown): void {
    this.#channel.postMessage(message);
  }

  listen(onMessage: (message: unknown) => void): void {
    this.#channel.onmessage = ({ data }) => onMessage(data);
  }

  close(): void {
    this.#channel.close();
  }
}
