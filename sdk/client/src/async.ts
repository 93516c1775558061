// Timers and cancellation, on the APIs that browsers, Node.js and React Native share.

export type Timer = ReturnType<typeof setTimeout>;

/** A longer delay would make setTimeout fire at once. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** Returns a controller whose signal has a reason, which React Native's lacked until recently. */
export function createController(): AbortController {
  const controller = new AbortController();
  const { signal, abort } = controller;
  if (Reflect.has(signal, "reason")) return controller;
  controller.abort = (reason = createAbortError()) => {
    if (!signal.aborted) Object.assign(signal, { reason });
    abort.call(controller);
  };
  return controller;
}

function createAbortError(): Error {
  return Object.assign(new Error("The operation was aborted"), { name: "AbortError" });
}

/** An aborted signal of the app may lack a reason. */
function getAbortReason(signal: AbortSignal): unknown {
  return signal.reason ?? createAbortError();
}

const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

function runAbortCallbacks(this: AbortSignal): void {
  for (const callback of abortCallbacks.get(this) ?? []) callback();
}

/** Returns the function that removes callback. Callbacks share a listener, because addEventListener takes linear time. */
function addAbortCallback(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  abortCallbacks.set(signal, callbacks.add(callback));
  if (callbacks.size === 1) signal.addEventListener("abort", runAbortCallbacks);
  return () => {
    callbacks.delete(callback);
    if (callbacks.size === 0) signal.removeEventListener("abort", runAbortCallbacks);
  };
}

/** Settles like promise, unless signal aborts first. */
export function raceSignal<Result>(promise: Promise<Result>, signal: AbortSignal | undefined): Promise<Result> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const onAbort = () => reject(getAbortReason(signal));
    if (signal.aborted) onAbort();
    promise.then(resolve, reject).finally(addAbortCallback(signal, onAbort));
  });
}

export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted) throw getAbortReason(signal);
}

/** Returns a controller that aborts with any of parents. Abort it after use, to unregister it from them. */
export function deriveController(...parents: (AbortSignal | undefined)[]): AbortController {
  const controller = createController();
  for (const parent of parents) {
    if (!parent || controller.signal.aborted) continue;
    const onAbort = () => controller.abort(parent.reason);
    parent.addEventListener("abort", onAbort);
    controller.signal.addEventListener("abort", () => parent.removeEventListener("abort", onAbort));
    if (parent.aborted) onAbort();
  }
  return controller;
}

/** Waits for promise, and aborts controller with the result of createError if that takes over timeoutMs. */
export function awaitWithTimeout<Result>(
  promise: Promise<Result>,
  controller: AbortController,
  timeoutMs: number,
  createError: () => Error,
): Promise<Result> {
  const timer = setTimeout(() => controller.abort(createError()), timeoutMs);
  return raceSignal(promise, controller.signal).finally(() => clearTimeout(timer));
}

export function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  let timer: Timer;
  const elapsed = new Promise<void>((resolve) => {
    timer = setTimeout(resolve, Math.min(durationMs, MAX_TIMEOUT_MS));
  });
  return raceSignal(elapsed, signal).finally(() => clearTimeout(timer));
}

/** Runs up to concurrency tasks at a time. The first failure aborts the others, and no task outlives the call. */
export async function runConcurrently<Input>(
  inputs: Iterable<Input>,
  concurrency: number,
  signal: AbortSignal | undefined,
  runTask: (input: Input, taskSignal: AbortSignal, index: number) => Promise<void>,
): Promise<void> {
  const [iterator, group] = [inputs[Symbol.iterator](), deriveController(signal)];
  // Node.js warns about a signal with more than 10 listeners.
  const controllers = Array.from({ length: concurrency }, () => createController());
  group.signal.addEventListener("abort", () => {
    for (const controller of controllers) controller.abort(group.signal.reason);
  });
  let index = 0;
  const runTasks = async (controller: AbortController) => {
    for (let next = iterator.next(); !next.done && !group.signal.aborted; next = iterator.next())
      await runTask(next.value, controller.signal, index++);
  };
  await Promise.all(controllers.map((controller) => runTasks(controller).catch((error) => group.abort(error))));
  throwIfAborted(group.signal);
  group.abort();
}

/** How long the SDK works before it lets the page handle input and render. */
export const TIME_SLICE_MS = 8;

export const IS_REACT_NATIVE = globalThis.navigator?.product === "ReactNative";

let taskChannel: MessageChannel | undefined;
const taskCallbacks: (() => void)[] = [];

/** Resolves in a new task. It avoids setTimeout, which background tabs delay by a second or more. */
export function yieldToEventLoop(): Promise<void> {
  return new Promise((resolve) => {
    if (IS_REACT_NATIVE) return scheduleNativeTask(resolve);
    const { setImmediate } = globalThis as { setImmediate?: (callback: () => void) => void };
    if (setImmediate) return setImmediate(resolve);
    taskChannel ??= new MessageChannel();
    taskChannel.port1.onmessage ??= () => taskCallbacks.shift()?.();
    taskCallbacks.push(resolve);
    taskChannel.port2.postMessage(0);
  });
}

/**
 * React Native's setImmediate is a microtask. Its timers wait for the next frame, and on Android for the foreground.
 * An idle callback has neither delay, but a busy app can starve it.
 */
function scheduleNativeTask(callback: () => void): void {
  const timer = setTimeout(callback, 0);
  globalThis.requestIdleCallback?.(() => {
    clearTimeout(timer);
    callback();
  });
}

/** Divides a long computation into tasks: `if (slicer.isExpired) await slicer.yieldTask()`. */
export class TimeSlicer {
  #deadline = performance.now() + TIME_SLICE_MS;

  get isExpired(): boolean {
    return performance.now() >= this.#deadline;
  }

  async yieldTask(): Promise<void> {
    await yieldToEventLoop();
    this.#deadline = performance.now() + TIME_SLICE_MS;
  }
}

/** Runs a callback of the app. An exception is reported as uncaught and does not disturb the caller. */
export function runCallback(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}

/** Announces changes to listeners and waiters. */
export class Notifier {
  /** Counts the changes. */
  version = 0;
  readonly #listeners = new Set<() => void>();

  subscribe(listener: () => void): () => void {
    const entry = () => listener();
    this.#listeners.add(entry);
    return () => this.#listeners.delete(entry);
  }

  notify(): void {
    this.version++;
    for (const listener of [...this.#listeners]) if (this.#listeners.has(listener)) runCallback(listener);
  }

  /** Resolves once there has been a change since version. */
  async waitForChange(version: number, signal?: AbortSignal): Promise<void> {
    throwIfAborted(signal);
    if (version !== this.version) return;
    let unsubscribe = () => {};
    const changed = new Promise<void>((resolve) => {
      unsubscribe = this.subscribe(resolve);
    });
    await raceSignal(changed, signal).finally(unsubscribe);
  }
}
