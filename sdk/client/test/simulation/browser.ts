// The tabs of one origin. Each evaluates its own copy of the SDK, with simulated globals.
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { build, type Plugin } from "esbuild";
import { keyRanges, SimulatedIndexedDb } from "./indexeddb.js";
import { Process, type Scheduler } from "./scheduler.js";

export type Sdk = typeof import("../../src/index.js");
export type SdkLoader = (globals: object) => Sdk;
/** Replaces text in a file below src. */
export type SourceEdit = readonly [path: string, text: string, replacement: string];

const GLOBAL_NAMES = `globalThis, indexedDB, IDBKeyRange, navigator, BroadcastChannel, performance, Date, Math, crypto,
  setTimeout, clearTimeout, setInterval, clearInterval`;
const EPOCH_MS = 1_800_000_000_000;
/** Larger requests only make a value incompressible. */
const MAX_RANDOM_SIZE = 64;

export async function compileSdk(...edits: readonly SourceEdit[]): Promise<SdkLoader> {
  const resolveSource = (path: string) => fileURLToPath(new URL(`../../src/${path}`, import.meta.url));
  const applyEdits: Plugin["setup"] = ({ onLoad }) =>
    onLoad({ filter: /\.ts$/ }, ({ path }) => {
      let contents: string | undefined;
      for (const [editedPath, text, replacement] of edits) {
        if (path !== resolveSource(editedPath)) continue;
        contents ??= readFileSync(path, "utf8");
        if (!contents.includes(text)) throw new Error(`${editedPath} no longer has the text "${text}"`);
        contents = contents.replace(text, replacement);
      }
      return contents === undefined ? undefined : { contents, loader: "ts" };
    });
  const { outputFiles } = await build({
    entryPoints: [resolveSource("index.ts")],
    alias: { "#socket": resolveSource("transport/socket-standard.ts") },
    plugins: [{ name: "source-edits", setup: applyEdits }],
    bundle: true,
    globalName: "sdk",
    write: false,
    logLevel: "silent",
  });
  return new Function(`{ ${GLOBAL_NAMES} }`, `return (() => {${outputFiles[0]?.text}\nreturn sdk;})()`) as SdkLoader;
}

interface LockRequest {
  readonly tab: Process;
  readonly clientId: string;
  readonly name: string;
  readonly mode: LockMode;
  isHeld: boolean;
  grant(): void;
  abort(): void;
}

export class SimulatedBrowser {
  readonly indexedDb: SimulatedIndexedDb;
  /** The held and the waiting requests, in order. */
  #lockRequests: LockRequest[] = [];
  readonly #channels = new Set<{ receive(data: unknown): void }>();
  #tabCount = 0;

  constructor(
    readonly scheduler: Scheduler,
    readonly loadSdk: SdkLoader,
  ) {
    this.indexedDb = new SimulatedIndexedDb(scheduler);
  }

  openTab(): { process: Process; sdk: Sdk } {
    const { scheduler } = this;
    const process = new Process(scheduler);
    const getRandomValues = (array: Uint8Array) =>
      array.length > MAX_RANDOM_SIZE ? array : array.map(() => scheduler.drawInteger(2 ** 32));
    const globals = {
      ...createTimers(process),
      indexedDB: this.indexedDb.createFactory(process),
      IDBKeyRange: keyRanges,
      navigator: { locks: this.#createLockManager(process, `tab-${++this.#tabCount}`) },
      BroadcastChannel: this.#createChannelClass(process),
      performance: { now: () => scheduler.time },
      Date: Object.assign(class extends Date {}, { now: () => EPOCH_MS + Math.floor(scheduler.time) }),
      Math: Object.create(Math, { random: { value: () => scheduler.drawNumber() } }),
      crypto: { getRandomValues },
    };
    const globalObject = Object.create(globalThis, Object.getOwnPropertyDescriptors(globals));
    return { process, sdk: this.loadSdk({ ...globals, globalThis: globalObject }) };
  }

  killTab(tab: Process): void {
    tab.state = "killed";
    this.#removeLockRequests((request) => request.tab === tab);
  }

  #removeLockRequests(isRemoved: (request: LockRequest) => boolean): void {
    this.#lockRequests = this.#lockRequests.filter((request) => !isRemoved(request));
    for (const request of this.#lockRequests) {
      const first = this.#lockRequests.find(({ name }) => name === request.name);
      if (request.isHeld || (first !== request && request.mode === "exclusive")) continue;
      request.isHeld = true;
      request.grant();
    }
  }

  /** The SDK uses each name in one mode only. */
  #createLockManager(tab: Process, clientId: string) {
    const deliver = tab.createTaskSource();
    const request = (name: string, options: LockOptions, callback: (lock: object | null) => unknown) =>
      new Promise((resolve, reject) => {
        const rivals = this.#lockRequests.filter((other) => other.name === name);
        if (options.ifAvailable && rivals.length > 0) return deliver(() => resolve(callback(null)));
        const release = () => this.#removeLockRequests((other) => other === entry);
        const entry: LockRequest = {
          tab,
          clientId,
          name,
          mode: options.mode ?? "exclusive",
          isHeld: false,
          grant: () => deliver(() => Promise.resolve(callback({})).finally(release).then(resolve, reject)),
          abort: () => deliver(() => reject(new DOMException("", "AbortError"))),
        };
        options.signal?.addEventListener("abort", () => {
          if (entry.isHeld) return;
          entry.abort();
          release();
        });
        const stolen = rivals.filter(({ isHeld }) => isHeld && options.steal);
        for (const other of stolen) other.abort();
        this.#lockRequests[options.steal ? "unshift" : "push"](entry);
        this.#removeLockRequests((other) => stolen.includes(other));
      });
    const query = () => {
      const held = this.#lockRequests.filter(({ isHeld }) => isHeld);
      return new Promise((resolve) => deliver(() => resolve({ held })));
    };
    return { request, query };
  }

  #createChannelClass(tab: Process) {
    const [channels, deliver] = [this.#channels, tab.createTaskSource()];
    return class {
      onmessage: ((event: { data: unknown }) => void) | undefined;

      constructor() {
        channels.add(this);
      }

      receive(data: unknown): void {
        if (tab.state !== "killed") deliver(() => channels.has(this) && this.onmessage?.({ data }));
      }

      postMessage(data: unknown): void {
        if (!channels.has(this)) throw new DOMException("the channel is closed", "InvalidStateError");
        for (const channel of channels) if (channel !== this) channel.receive(structuredClone(data));
      }

      close(): void {
        channels.delete(this);
      }
    };
  }
}

function createTimers(process: Process) {
  const startTimer =
    (isRepeated: boolean) =>
    (callback: () => void, delayMs = 0) => {
      const timer = { isActive: true };
      const fire = () => {
        if (timer.isActive && isRepeated) process.scheduleTask(delayMs, fire);
        if (timer.isActive) callback();
      };
      process.scheduleTask(Math.max(delayMs, 1), fire);
      return timer;
    };
  const clearTimer = (timer?: { isActive: boolean }) => Object.assign(timer ?? {}, { isActive: false });
  return {
    setTimeout: startTimer(false),
    setInterval: startTimer(true),
    clearTimeout: clearTimer,
    clearInterval: clearTimer,
    setImmediate: (callback: () => void) => process.scheduleTask(0.1, callback),
  };
}
