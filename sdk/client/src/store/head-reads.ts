import { raceSignal, throwIfAborted } from "../async.js";
import type { Syncer } from "./syncer.js";

/** A tab's request to the owner or, with seq, the answer. */
export interface HeadMessage {
  readonly kind: "head";
  readonly id: string;
  readonly seq?: number;
}

/** Gets heads from the store's leader, through the connection of whichever tab is the owner. */
export class HeadReads {
  /** The unanswered reads of this tab. */
  readonly #resolvers = new Map<string, (seq: number) => void>();
  /** The results of FreshnessTracker.requestHead, for the reads of all tabs. They belong to one term as the owner. */
  readonly #requestNumbers = new WeakMap<Syncer, Map<string, number>>();

  constructor(
    /** Returns undefined unless this tab is the owner. */
    readonly getSyncer: () => Syncer | undefined,
    readonly sendToTabs: (message: HeadMessage) => void,
  ) {}

  /** Returns a head that includes every event acknowledged before the call. */
  async readHead(haltSignal: AbortSignal, signal: AbortSignal | undefined): Promise<number> {
    throwIfAborted(signal);
    throwIfAborted(haltSignal);
    const id = `${Math.random()}${Math.random()}`;
    const answered = new Promise<number>((resolve) => this.#resolvers.set(id, resolve));
    this.#sendRequest(id);
    // The flush sends the request. A caller may be a callback of the current flush.
    queueMicrotask(() => this.getSyncer()?.flushIfConnected());
    try {
      return await raceSignal(raceSignal(answered, haltSignal), signal);
    } finally {
      // This also ends the wait for haltSignal.
      this.#resolvers.get(id)?.(0);
      this.#resolvers.delete(id);
      this.#getRequestNumbers()?.delete(id);
    }
  }

  #getRequestNumbers(): Map<string, number> | undefined {
    const syncer = this.getSyncer();
    if (syncer && !this.#requestNumbers.has(syncer)) this.#requestNumbers.set(syncer, new Map());
    return syncer && this.#requestNumbers.get(syncer);
  }

  #sendRequest(id: string): void {
    const [syncer, requestNumbers] = [this.getSyncer(), this.#getRequestNumbers()];
    if (!syncer) this.sendToTabs({ kind: "head", id });
    else if (!requestNumbers?.has(id)) requestNumbers?.set(id, syncer.freshness.requestHead());
  }

  /** Follows each sign of an owner, which may be a new one. */
  repeatRequests(): void {
    for (const id of this.#resolvers.keys()) this.#sendRequest(id);
  }

  receiveMessage({ id, seq }: HeadMessage): void {
    if (seq !== undefined) this.#resolvers.get(id)?.(seq);
    else if (this.#getRequestNumbers()?.has(id) === false) {
      this.#sendRequest(id);
      this.getSyncer()?.flushIfConnected();
    }
  }

  /** Follows each flush of the owner. */
  resolveAnswered(): void {
    const requestNumbers = this.#getRequestNumbers();
    for (const [id, requestNumber] of requestNumbers ?? []) {
      const seq = this.getSyncer()?.freshness.getHead(requestNumber);
      if (seq === undefined) return;
      requestNumbers?.delete(id);
      if (this.#resolvers.has(id)) this.#resolvers.get(id)?.(seq);
      else this.sendToTabs({ kind: "head", id, seq });
    }
  }
}
