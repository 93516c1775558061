// One process of writers. Each drives the real provider with an imitation of LiveStore's leader, without SQLite.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { SyncBackend } from "@livestore/common";
import type { EventSequenceNumber } from "@livestore/common/schema";
import { Effect, FetchHttpClient, KeyValueStore, Option, Scope, Stream } from "@livestore/utils/effect";
import { listenOnLoopback } from "../../client/test/support/server.js";
import { makeLinealSync } from "../src/index.js";
import type { Fetch } from "../src/request.js";

/** The default of LiveStore's leader. */
const PUSH_EVENT_COUNT = 50;
/** Of an event in LiveStore's JSON encoding. */
const EVENT_SIZE = 247;
/** How long a run continues for the writers that have not committed yet. */
const MAX_EXTENSION_MS = 20_000;

export interface GeneratorConfig {
  readonly storeId: string;
  readonly urls: string[];
  readonly writerIndexes: number[];
  /** Events per second. */
  readonly writerRate: number;
  readonly roundTripMs: number;
  readonly durationMs: number;
  readonly usesTurns: boolean;
}

export interface GeneratorResult {
  readonly writers: Pick<Writer, "clientId" | "confirmedCount" | "latenciesMs" | "firstCommitMs">[];
  readonly acceptCount: number;
  readonly rejectionCount: number;
  readonly coreCount: number;
}

const config: GeneratorConfig = JSON.parse(process.argv[2] as string);
const counts = { acceptCount: 0, rejectionCount: 0 };
let startTime = Infinity;
const getElapsedMs = () => performance.now() - startTime;

class Writer {
  confirmedCount = 0;
  /** From the scheduled commit to its pull, for the events that were confirmed within the duration. */
  readonly latenciesMs: number[] = [];
  firstCommitMs: number | undefined;
  /** Every event so far. Those from confirmedCount on are pending. */
  readonly #commits: { timeMs: number; text: string }[] = [];
  #headSeq = 0;
  #sentCount = 0;
  #pushing: AbortController | undefined;

  constructor(
    readonly clientId: string,
    readonly backend: SyncBackend.SyncBackend,
  ) {}

  /** Resolves after the first page. */
  startPull(): Promise<void> {
    return new Promise((resolve) => {
      const pages = this.backend.pull(Option.none(), { live: true });
      const applyPage = (page: SyncBackend.PullResItem) => Effect.sync(() => resolve(this.#applyPage(page)));
      void Effect.runPromise(Stream.runForEach(pages, applyPage));
    });
  }

  /** Commits at the times of a Poisson process, whatever has been confirmed. */
  async offerEvents(): Promise<void> {
    const textSize = EVENT_SIZE - JSON.stringify(this.#createEvent(1000, 10_000, "")).length;
    for (let timeMs = 0; ;) {
      timeMs -= (1000 * Math.log(1 - Math.random())) / config.writerRate;
      if (timeMs >= config.durationMs) return;
      const delayMs = timeMs - getElapsedMs();
      if (delayMs > 0) await sleep(delayMs);
      this.#commits.push({ timeMs, text: randomBytes(textSize).toString("base64").slice(0, textSize) });
      if (!this.#pushing) void this.#pushPending();
    }
  }

  #createEvent(index: number, seq: number, text: string) {
    const make = (value: number) => value as EventSequenceNumber.Global.Type;
    const { clientId } = this;
    return {
      name: "noteAdded",
      args: { index, text },
      seqNum: make(seq),
      parentSeqNum: make(seq - 1),
      clientId,
      sessionId: "static",
    };
  }

  #applyPage({ batch }: SyncBackend.PullResItem): void {
    if (batch.length === 0) return;
    for (const { eventEncoded } of batch) {
      assert.equal(eventEncoded.seqNum, ++this.#headSeq);
      if (eventEncoded.clientId !== this.clientId) continue;
      const { timeMs, text } = this.#commits[this.confirmedCount] ?? assert.fail("an event was not pending");
      assert.deepEqual(eventEncoded.args, { index: this.confirmedCount++, text });
      this.firstCommitMs ??= getElapsedMs();
      if (getElapsedMs() <= config.durationMs) this.latenciesMs.push(getElapsedMs() - timeMs);
    }
    // Every page interrupts the push and starts again with all pending events.
    this.#pushing?.abort("interrupted");
    this.#sentCount = this.confirmedCount;
    void this.#pushPending();
  }

  async #pushPending(): Promise<void> {
    this.#pushing = new AbortController();
    const { signal } = this.#pushing;
    while (this.#sentCount < this.#commits.length) {
      const batch = this.#commits.slice(this.#sentCount, this.#sentCount + PUSH_EVENT_COUNT).map(({ text }, offset) => {
        const index = this.#sentCount + offset;
        return this.#createEvent(index, this.#headSeq + 1 + index - this.confirmedCount, text);
      });
      const exit = await Effect.runPromiseExit(this.backend.push(batch), { signal });
      // After a rejection, the leader waits for a page.
      if (signal.aborted || exit._tag === "Failure") return;
      this.#sentCount += batch.length;
    }
    this.#pushing = undefined;
  }
}

/** Delays each direction by half the round trip, and the first bytes of a connection by its handshake. */
function startDelayProxy(targetUrl: string): Promise<string> {
  const forward = (source: Socket, target: Socket) => {
    const delay = (action: () => void) => setTimeout(action, config.roundTripMs / 2);
    source.setNoDelay().on("error", () => {});
    source.on("data", (data) => delay(() => target.write(data))).on("close", () => delay(() => target.end()));
  };
  const server = createServer(async (device) => {
    device.on("error", () => {});
    await sleep(config.roundTripMs);
    const node = connect(Number(new URL(targetUrl).port), "127.0.0.1");
    forward(device, node);
    forward(node, device);
  });
  return listenOnLoopback(server);
}

/** The writers that wait to read a chunk of their event stream, in order. */
const waitingReaders = new Map<string, () => void>();
let turnHolderId: string | undefined;
let isReleaseScheduled = false;

function releaseReader(clientId: string): void {
  waitingReaders.get(clientId)?.();
  waitingReaders.delete(clientId);
}

function releaseNextReader(): void {
  for (const clientId of waitingReaders.keys()) {
    releaseReader(clientId);
    break;
  }
  isReleaseScheduled = waitingReaders.size > 0;
  if (isReleaseScheduled) setImmediate(releaseNextReader);
}

/**
 * Devices have a processor each, but these writers share a thread. So that the holder of a turn does not wait
 * while all the others decode the same page, they take one chunk for each iteration of the event loop.
 */
async function waitForProcessor(clientId: string): Promise<void> {
  if (clientId === turnHolderId) return;
  if (!isReleaseScheduled) setImmediate(releaseNextReader);
  isReleaseScheduled = true;
  await new Promise<void>((resolve) => waitingReaders.set(clientId, resolve));
}

function createFetch(clientId: string): Fetch {
  return async (url, init) => {
    if (init.method === "POST" && clientId === turnHolderId) turnHolderId = undefined;
    const response = await fetch(config.usesTurns ? url : url.replace("?wait_for_turn=true", ""), init);
    if (init.method !== "POST") {
      const reader = response.body?.getReader() ?? assert.fail(`the response from ${url} has no body`);
      const pull = async (controller: ReadableStreamDefaultController) => {
        const { value } = await reader.read();
        await waitForProcessor(clientId);
        value ? controller.enqueue(value) : controller.close();
      };
      return new Response(new ReadableStream({ pull }), response);
    }
    if (getElapsedMs() <= config.durationMs) counts[response.ok ? "acceptCount" : "rejectionCount"]++;
    if (response.status === 409 && config.usesTurns) {
      turnHolderId = clientId;
      releaseReader(clientId);
    }
    return response;
  };
}

const urls = await Promise.all(config.urls.map(startDelayProxy));
const scope = Effect.runSync(Scope.make());
const writers = await Promise.all(
  config.writerIndexes.map(async (index) => {
    const clientId = `writer-${index}`;
    const backend = await makeLinealSync({ urls, fetch: createFetch(clientId) })({
      storeId: config.storeId,
      clientId,
      payload: undefined,
    }).pipe(Scope.extend(scope), Effect.provide([FetchHttpClient.layer, KeyValueStore.layerMemory]), Effect.runPromise);
    const writer = new Writer(clientId, backend);
    await writer.startPull();
    return writer;
  }),
);
process.on("disconnect", () => process.exit());
process.send?.("ready");
await once(process, "message");
startTime = performance.now();
const startUsage = process.cpuUsage();
await Promise.all([sleep(config.durationMs), ...writers.map((writer) => writer.offerEvents())]);
const { user, system } = process.cpuUsage(startUsage);
while (
  writers.some(({ confirmedCount }) => confirmedCount === 0) &&
  getElapsedMs() < config.durationMs + MAX_EXTENSION_MS
) {
  await sleep(50);
}
process.send?.({
  writers: writers.map(({ clientId, confirmedCount, latenciesMs, firstCommitMs }) => ({
    clientId,
    confirmedCount,
    latenciesMs,
    firstCommitMs,
  })),
  ...counts,
  coreCount: (user + system) / 1000 / config.durationMs,
} satisfies GeneratorResult);
