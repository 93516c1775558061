// The part of IndexedDB that the SDK uses, for one database. As in Chromium, a submitted transaction does not wait
// for its tab, and the quota counts its additions but not its deletions.
import { Process, type Scheduler } from "./scheduler.js";

const ROW_OVERHEAD_SIZE = 16;

type KeyRange = (key: number) => boolean;
type Row = { readonly key: number; readonly value: unknown; readonly size: number };
/** The rows are sorted by key, and are replaced instead of modified. */
type Table = { rows: readonly Row[]; lastKey: number };
type Operation = (table: Table, usage: { addedSize: number }) => unknown;

export const keyRanges = {
  lowerBound: (bound: number, isOpen: boolean) => (key: number) => (isOpen ? key > bound : key >= bound),
  upperBound: (bound: number) => (key: number) => key <= bound,
};

class Request {
  result: unknown;
  error: DOMException | null = null;
  readyState = "pending";
  transaction: unknown;
  onupgradeneeded?: (event: { oldVersion: number }) => void;
  readonly #listeners: [type: string, listener: () => void][] = [];

  addEventListener(type: string, listener: () => void): void {
    this.#listeners.push([type, listener]);
  }

  settle(result: unknown, error: DOMException | null): void {
    [this.result, this.error, this.readyState] = [result, error, "done"];
    for (const [type, listener] of this.#listeners) if (type === (error ? "error" : "success")) listener();
  }
}

function createWrite(input: unknown, explicitKey: number | undefined, mayReplace: boolean): Operation {
  return (table, usage) => {
    const key = explicitKey ?? ++table.lastKey;
    if (!mayReplace && table.rows.some((row) => row.key === key)) throw new DOMException("", "ConstraintError");
    const content = (explicitKey === undefined ? (input as Row).value : input) as { length?: number };
    const row = { key, value: content, size: ROW_OVERHEAD_SIZE + (content.length ?? 0) };
    usage.addedSize += row.size;
    table.rows = [...table.rows.filter((other) => other.key !== key), row].sort((a, b) => a.key - b.key);
  };
}

function createObjectStore(send: (operation: Operation) => Request | undefined) {
  return {
    add: (value: unknown, key?: number) => send(createWrite(value, key, false)),
    put: (value: unknown, key: number) => send(createWrite(value, key, true)),
    delete: (range: number | KeyRange) =>
      send((table) => {
        table.rows = table.rows.filter(({ key }) => (typeof range === "number" ? key !== range : !range(key)));
      }),
    count: () => send((table) => table.rows.length),
    getAll: (range: KeyRange, limit: number) =>
      send(({ rows }) => rows.filter(({ key }) => range(key)).slice(0, limit)),
    openKeyCursor: () => send(({ rows }) => rows.at(-1) ?? null),
  };
}

export class SimulatedIndexedDb {
  quotaSize = Infinity;
  quotaErrorCount = 0;
  #tables = new Map<string, Table>();
  #version = 0;
  readonly #submit: (run: () => void) => void;

  constructor(readonly scheduler: Scheduler) {
    this.#submit = new Process(scheduler).createTaskSource();
  }

  measureUsage(): number {
    return [...this.#tables.values()].flatMap(({ rows }) => rows).reduce((sum, row) => sum + row.size, 0);
  }

  countRows(name: string): number {
    return this.#tables.get(name)?.rows.length ?? 0;
  }

  /** Returns the global indexedDB of tab. */
  createFactory(tab: Process) {
    const deliver = tab.createTaskSource();
    const openTable = (name: string) =>
      createObjectStore((operation) => void operation(this.#tables.get(name) as Table, { addedSize: 0 }));
    const open = (_name: string, version: number) => {
      const request = new Request();
      const connection = {
        version,
        objectStoreNames: { contains: (name: string) => this.#tables.has(name) },
        createObjectStore: (name: string) => {
          this.#tables.set(name, { rows: [], lastKey: 0 });
          return openTable(name);
        },
        transaction: () => this.#createTransaction(tab, deliver),
        close() {},
      };
      deliver(() => {
        [request.result, request.transaction] = [connection, { db: connection, objectStore: openTable }];
        if (this.#version === 0) request.onupgradeneeded?.({ oldVersion: 0 });
        this.#version = version;
        request.settle(connection, null);
      });
      return request;
    };
    return { open };
  }

  #createTransaction(tab: Process, deliver: (run: () => void) => void) {
    const requests: { name: string; operation: Operation; request: Request }[] = [];
    const transaction = {
      error: null as DOMException | null,
      oncomplete() {},
      onabort() {},
      commit() {},
      objectStore: (name: string) =>
        createObjectStore((operation) => {
          requests.push({ name, operation, request: new Request() });
          return requests.at(-1)?.request;
        }),
    };
    this.#submit(() => {
      if (tab.state === "killed" && this.scheduler.drawNumber() < 0.5) return;
      const tables = new Map([...this.#tables].map(([name, table]) => [name, { ...table }]));
      const usage = { addedSize: 0 };
      let [results, error]: [unknown[], DOMException | null] = [[], null];
      try {
        results = requests.map(({ name, operation }) => operation(tables.get(name) as Table, usage));
        if (usage.addedSize > 0 && this.measureUsage() + usage.addedSize > this.quotaSize)
          throw new DOMException("", "QuotaExceededError");
        this.#tables = tables;
      } catch (cause) {
        if (!(cause instanceof DOMException)) throw cause;
        error = cause;
        if (error.name === "QuotaExceededError") this.quotaErrorCount++;
      }
      deliver(() => {
        for (const [index, { request }] of requests.entries())
          request.settle(results[index], error && new DOMException("", "AbortError"));
        transaction.error = error;
        transaction[error ? "onabort" : "oncomplete"]();
      });
    });
    return transaction;
  }
}
