// Corrects a tab's side of the protocol between Effect's worker pool and LiveStore's shared worker.
// See journal/k241-livestore-shutdown-kills-shared-worker.md and journal/k242-livestore-starting-tab-blocks-leader.md.
import { LinealError } from "@lineal/client";
import { sleep } from "@lineal/client/protocol";
import { Fiber, FiberRef, Option } from "@livestore/utils/effect";
import { createProbe, LeaderRelay, type PortUpdate, STREAM_TAG_PATTERN } from "./leader-port.js";
import { findReleaseController } from "./tab-lock.js";

export const [REQUEST, CLOSE] = [0, 1] as const;
const [START, CANCEL] = [0, 1] as const;
const RESPONSE = 1;
const [DATA, END] = [0, 1] as const;

type Request = readonly [id: number, kind: typeof START, payload: { readonly _tag: string }, span: unknown];
type TabMessage = [typeof REQUEST, Request | [id: number, kind: typeof CANCEL]] | [typeof CLOSE];
type WorkerMessage = [kind: number, response?: [id: number, kind: number, result?: unknown]];

interface Attempt {
  /** The ID that the shared worker knows. `request` has the pool's. */
  readonly id: number;
  readonly request: Request;
  /** Takes the result in place of the pool. */
  readonly onResult: ((result: unknown) => void) | undefined;
  isCancelled: boolean;
}

/** The first timeout of a request. It doubles with each attempt. */
const REQUEST_TIMEOUT_MS = 2000;
/** Reads, and pushes, which LeaderGuard admits at most once. */
const IDEMPOTENT_TAG_PATTERN = /^(Get|Export|PushToLeader)/;

const MAX_POLL_DELAY_MS = 10_000;

const LOCK_CHECK_INTERVAL_MS = 1000;
const PING_INTERVAL_MS = 500;
const MAX_UNANSWERED_PING_COUNT = 4;
const RESTART_TIMEOUT_MS = 30_000;
/** The pool's IDs start at 0, and it ignores a response with an unknown one. */
const PING_REQUEST: Request = [-1, START, { _tag: "GetLeaderHead" }, undefined];
const TERMINATION_LOCK_PREFIX = "livestore-shared-worker-termination-lock-";

const storeIdByWorkerName = new Map<string | undefined, string>();

/** Is called if the leader of the fiber's adapter fails to start, or its shared worker to restart. LiveStore would only wait. */
export const leaderFailureHandler = FiberRef.unsafeMake<((cause: unknown) => void) | undefined>(undefined);

export function hasSharedWorkers(): boolean {
  return "SharedWorker" in globalThis;
}

/** Guards the ports that the web adapter opens for storeId from now on. Only the constructor gives access to them. */
export function guardSharedWorker(storeId: string): void {
  if (storeIdByWorkerName.size === 0) {
    globalThis.SharedWorker = new Proxy(SharedWorker, {
      construct(target, parameters: [unknown, WorkerOptions?], newTarget) {
        const startWorker = (): SharedWorker => Reflect.construct(target, parameters, newTarget);
        const worker = startWorker();
        const guardedStoreId = storeIdByWorkerName.get(parameters[1]?.name);
        if (guardedStoreId) guardPort(worker.port, guardedStoreId, startWorker);
        return worker;
      },
    });
  }
  storeIdByWorkerName.set(`livestore-shared-worker-${storeId}`, storeId);
}

/** Reports whether a closing adapter has `awaitSharedWorkerTermination`, which shows only in its lock request. */
async function isTerminationAwaited(storeId: string): Promise<boolean> {
  for (let delayMs = 10; delayMs < MAX_POLL_DELAY_MS; delayMs *= 2) {
    await sleep(delayMs);
    const { pending = [] } = await navigator.locks.query();
    if (pending.some(({ name }) => name === TERMINATION_LOCK_PREFIX + storeId)) return true;
  }
  return false;
}

/**
 * Returns true once the running shared worker of port has ended, or false once isClosing returns true. A port has no
 * event for that. The worker also loses its lock to the worker of another build, so it must miss pings as well.
 */
async function waitForWorkerEnd(
  port: MessagePort,
  storeId: string,
  sendPing: () => void,
  isClosing: () => boolean,
): Promise<boolean> {
  let workerId: string | undefined;
  let unansweredCount = 0;
  port.addEventListener("message", () => {
    unansweredCount = 0;
  });
  for (;;) {
    const { held = [] } = await navigator.locks.query().catch((): LockManagerSnapshot => ({}));
    if (isClosing()) return false;
    const holder = held.find(({ name }) => name === TERMINATION_LOCK_PREFIX + storeId);
    workerId ??= holder?.clientId;
    const hasLock = holder !== undefined && holder.clientId === workerId;
    if (!hasLock) {
      if (unansweredCount++ === MAX_UNANSWERED_PING_COUNT) return true;
      sendPing();
    }
    await sleep(hasLock ? LOCK_CHECK_INTERVAL_MS : PING_INTERVAL_MS);
  }
}

/** The pool keeps using port, also after the worker of startWorker has replaced the one that has ended. */
function guardPort(port: MessagePort, storeId: string, startWorker: () => SharedWorker): void {
  let workerPort = port;
  const post = (message: TabMessage, transfer?: unknown): void =>
    Reflect.apply(MessagePort.prototype.postMessage, workerPort, [message, transfer]);
  /** Is set once this tab has the leader. Each shared worker needs a call. */
  let connectLeader: (() => void) | undefined;
  const activeAttempts = new Map<number, Attempt>();
  // The shared worker has one namespace for all tabs, so equal IDs would cancel another tab's request.
  let nextId = Math.floor(Math.random() * 2 ** 52);
  let isClosing = false;
  const releaseSignal = findReleaseController()?.signal;
  const onLeaderFailure = Option.getOrUndefined(Fiber.getCurrentFiber())?.getFiberRef(leaderFailureHandler);

  const cancelRequest = (attempt: Attempt): void => {
    if (!attempt.isCancelled) post([REQUEST, [attempt.id, CANCEL]]);
    attempt.isCancelled = true;
  };
  const sendRequest = (
    request: Request,
    transfer: unknown,
    timeoutMs: number,
    onResult?: Attempt["onResult"],
  ): void => {
    const [, , payload, span] = request;
    const id = nextId++;
    const attempt = { id, request, onResult, isCancelled: false };
    activeAttempts.set(id, attempt);
    post([REQUEST, [id, START, payload, span]], transfer);
    if (!IDEMPOTENT_TAG_PATTERN.test(payload._tag)) return;
    // The shared worker installs no new leader while a request waits for a closed one.
    setTimeout(() => {
      if (attempt.isCancelled || !activeAttempts.has(id)) return;
      cancelRequest(attempt);
      sendRequest(request, undefined, 2 * timeoutMs);
    }, timeoutMs);
  };
  const sendPortUpdate = ([poolId, , payload, span]: Request): void => {
    const sendUpdate = (update: PortUpdate, onResult?: Attempt["onResult"]) =>
      sendRequest([poolId, START, update, span], [update.port], REQUEST_TIMEOUT_MS, onResult);
    const relay = new LeaderRelay(payload as PortUpdate, releaseSignal, onLeaderFailure);
    connectLeader = () => {
      relay.disconnectWorker();
      sendUpdate(createProbe(relay.update), (result) => sendUpdate(relay.connectWorker(result)));
    };
    connectLeader();
  };
  // A response for a closed port terminates the shared worker.
  const closeIfIdle = (): void => {
    if (!isClosing || activeAttempts.size > 0) return;
    // The last CLOSE ends the worker, and a store that connects meanwhile never gets a response.
    void isTerminationAwaited(storeId).then((isAwaited) => (isAwaited ? post([CLOSE]) : workerPort.close()));
  };

  // Without a leader, the shared worker answers only the cancellation of the previous ping.
  const sendPing = (): void => {
    for (const attempt of activeAttempts.values()) if (attempt.request === PING_REQUEST) cancelRequest(attempt);
    sendRequest(PING_REQUEST, undefined, REQUEST_TIMEOUT_MS);
  };
  const reportFailedRestart = (): void => {
    const message = "the shared worker has ended and does not start again; commits may be lost; open the store again";
    if (!isClosing) onLeaderFailure?.(new LinealError("storage", message));
  };
  /** To the pool, this looks like a change of the leader. See journal/k539-livestore-tab-stalls-after-renderer-crash.md. */
  const replaceWorker = (): void => {
    const attempts = [...activeAttempts.values()].filter(({ isCancelled }) => !isCancelled);
    // A worker that was only paused is joined again, and these requests would block its next leader.
    for (const attempt of attempts) cancelRequest(attempt);
    activeAttempts.clear();
    const [worker, timer] = [startWorker(), setTimeout(reportFailedRestart, RESTART_TIMEOUT_MS)];
    const deliverMessage = (data: WorkerMessage) => port.dispatchEvent(new MessageEvent("message", { data }));
    [workerPort, worker.onerror] = [worker.port, reportFailedRestart];
    workerPort.onmessage = ({ data }) => deliverMessage(data);
    workerPort.addEventListener("message", () => void watchWorker(timer), { once: true });
    connectLeader?.();
    for (const { request } of attempts) {
      const [poolId, , { _tag }] = request;
      if (IDEMPOTENT_TAG_PATTERN.test(_tag)) sendRequest(request, undefined, REQUEST_TIMEOUT_MS);
      else if (_tag !== "UpdateMessagePort") deliverMessage([RESPONSE, [poolId, END]]);
    }
  };
  const watchWorker = async (restartTimer?: ReturnType<typeof setTimeout>): Promise<void> => {
    clearTimeout(restartTimer);
    if (await waitForWorkerEnd(port, storeId, sendPing, () => isClosing)) replaceWorker();
  };

  // The first message shows that the worker has started.
  port.addEventListener("message", () => void watchWorker(), { once: true });
  port.postMessage = ([, request]: TabMessage, transfer?: unknown): void => {
    if (request?.[1] === START) {
      if (request[2]._tag === "UpdateMessagePort") sendPortUpdate(request);
      else sendRequest(request, transfer, REQUEST_TIMEOUT_MS);
      return;
    }
    isClosing ||= !request;
    for (const attempt of activeAttempts.values()) {
      if (isClosing || attempt.request[0] === request?.[0]) cancelRequest(attempt);
    }
    closeIfIdle();
  };
  // The pool adds its listener later, and reads the same data.
  port.addEventListener("message", ({ data: [, response] }: MessageEvent<WorkerMessage>) => {
    const attempt = response && activeAttempts.get(response[0]);
    if (!attempt) return;
    const [poolId, , payload] = attempt.request;
    if (!attempt.isCancelled) {
      if (attempt.onResult) attempt.onResult(response[2]);
      else response[0] = poolId;
    }
    if (response[1] !== DATA || !STREAM_TAG_PATTERN.test(payload._tag)) activeAttempts.delete(attempt.id);
    closeIfIdle();
  });
}
