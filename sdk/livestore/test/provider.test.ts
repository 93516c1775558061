// The provider's contract, without a LiveStore leader.

import { SyncBackend } from "@livestore/common";
import { Chunk, Effect, Fiber, Option, Stream } from "@livestore/utils/effect";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { createAlternatingFetch, FOREIGN_RESPONSES } from "../../client/test/support/foreign-responses.js";
import { TestNode } from "../../client/test/support/server.js";
import type { StoreEvent } from "../src/encoding.js";
import type { Fetch } from "../src/request.js";
import { createEvent, createStoreId, openDevice, openProvider, readServerNotes } from "./support/device.js";

type Provider = SyncBackend.SyncBackend;
type Start = Parameters<Provider["pull"]>[0];

let node: TestNode;
let urls: string[];
beforeAll(async () => {
  node = await TestNode.start();
  urls = [node.url];
});
afterAll(() => node?.destroy());

const push = (provider: Provider, ...batch: StoreEvent[]) => Effect.runPromise(provider.push(batch));
const getFailure = <Failure>(effect: Effect.Effect<unknown, Failure>) => Effect.runPromise(Effect.flip(effect));
const pullPages = async (provider: Provider, start: Start = Option.none()) =>
  Chunk.toArray(await Effect.runPromise(Stream.runCollect(provider.pull(start))));
const listEvents = (pages: SyncBackend.PullResItem[]) =>
  pages.flatMap(({ batch }) => batch.map(({ eventEncoded }) => eventEncoded));

/** Starts a live pull, and returns its growing list of pages after the first. */
async function startLivePull(provider: Provider) {
  const pages: SyncBackend.PullResItem[] = [];
  const stream = provider.pull(Option.none(), { live: true });
  const fiber = Effect.runFork(Stream.runForEach(stream, (page) => Effect.sync(() => pages.push(page))));
  const stop = async () => void (await Effect.runPromise(Fiber.interrupt(fiber)));
  onTestFinished(stop);
  await expect.poll(() => pages.length).toBeGreaterThan(0);
  return { pages, stop };
}

test("an empty store gives one empty page", async () => {
  const provider = await openProvider(createStoreId(), "a", { urls });
  expect(await pullPages(provider)).toEqual([{ batch: [], pageInfo: { _tag: "NoMore" } }]);
});

test("a pull returns events unchanged, and ends a page after its own", async () => {
  const provider = await openProvider(createStoreId(), "a", { urls });
  const batch = [
    createEvent(1, "b", null),
    { ...createEvent(2, "a"), args: undefined },
    createEvent(3, "a", { sessionId: "\ud800", list: [1.5] }),
    createEvent(4, "b"),
  ];
  await push(provider, ...batch);
  const pages = await pullPages(provider);
  expect(listEvents(pages)).toStrictEqual(batch);
  expect(pages.at(-2)?.pageInfo).toEqual({ _tag: "MoreKnown", remaining: 1 });
  expect(pages.at(-1)).toMatchObject({ batch: [{ eventEncoded: batch[3] }], pageInfo: { _tag: "NoMore" } });
});

test("a pull resumes with its own metadata, with another provider's and with none", async () => {
  const provider = await openProvider(createStoreId(), "a", { urls });
  await push(provider, createEvent(1, "a"));
  const saved = Option.getOrThrow(
    SyncBackend.cursorFromPullResItem((await pullPages(provider))[0] as SyncBackend.PullResItem),
  );
  await push(provider, createEvent(2, "a"));
  for (const metadata of [saved.metadata, Option.some({ createdAt: "2026" }), Option.none()]) {
    expect(listEvents(await pullPages(provider, Option.some({ ...saved, metadata })))).toEqual([createEvent(2, "a")]);
  }
});

test("events of other SDKs arrive in bounded pages, with their payload as args", async () => {
  const storeId = createStoreId();
  await node.seed(storeId, 1200);
  const pages = await pullPages(await openProvider(storeId, "a", { urls }));
  expect(listEvents(pages).map(({ args }) => args.index)).toEqual([...Array(1200).keys()]);
  expect(Math.max(...pages.map(({ batch }) => batch.length))).toBeLessThanOrEqual(500);
});

test("a repeated push is applied once, and another event at its number is rejected", async () => {
  const storeId = createStoreId();
  const restart = () => openProvider(storeId, "a", { urls });
  await push(await restart(), createEvent(1, "a"));
  await push(await restart(), createEvent(1, "a"), createEvent(2, "a"));
  for (const event of [createEvent(2, "a", { text: "other" }), createEvent(2, "b")]) {
    const expected = { _tag: "ServerAheadError", minimumExpectedNum: 3, providedNum: 2 };
    expect(await getFailure((await restart()).push([event]))).toMatchObject(expected);
  }
  expect(await readServerNotes(storeId, urls)).toEqual(["a1", "a2"]);
});

test("a push whose acknowledgement is lost before any pull is applied once", async () => {
  const storeId = createStoreId();
  let requestCount = 0;
  const lossyFetch: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (++requestCount === 1) throw new Error("the connection is reset");
    return response;
  };
  await push(await openProvider(storeId, "a", { urls, fetch: lossyFetch }), createEvent(1, "a"));
  expect(requestCount).toBe(2);
  expect(await readServerNotes(storeId, urls)).toEqual(["a1"]);
});

test("a batch above the size of a push is split, and an invalid one is refused", async () => {
  const provider = await openProvider(createStoreId(), "a", { urls });
  const batch = [1, 2, 3, 4, 5].map((seq) => createEvent(seq, "a", "x".repeat(1_000_000)));
  await push(provider, ...batch);
  expect(listEvents(await pullPages(provider))).toEqual(batch);
  const tooLarge = await getFailure(provider.push([createEvent(6, "a", "x".repeat(1 << 20))]));
  expect(tooLarge).toMatchObject({ _tag: "UnknownError", cause: { code: "too_large" } });
  const withGap = await getFailure(provider.push([createEvent(6, "a"), createEvent(8, "a")]));
  expect(withGap).toMatchObject({ _tag: "UnknownError", cause: { code: "invalid" } });
});

/** Returns a provider with a live pull on a store with one foreign event. Its pushes wait for release. */
async function openWithHeldPushes() {
  const storeId = createStoreId();
  await push(await openProvider(storeId, "b", { urls }), createEvent(1, "b"));
  const requests: { turn?: string; signal?: AbortSignal | null }[] = [];
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  const heldFetch: Fetch = async (url, init) => {
    if (init.method !== "POST") return fetch(url, init);
    requests.push({ turn: JSON.parse(init.body as string).turn, signal: init.signal });
    await released;
    return fetch(url, init);
  };
  const provider = await openProvider(storeId, "a", { urls, fetch: heldFetch });
  return { storeId, provider, requests, release, pull: await startLivePull(provider) };
}

test("a request for a turn survives interrupted pushes, and the renumbered push uses the turn", async () => {
  const { storeId, provider, requests, release } = await openWithHeldPushes();
  for (let index = 0; index < 5; index++) {
    const fiber = Effect.runFork(provider.push([createEvent(1, "a")]));
    await expect.poll(() => requests.length).toBe(1);
    await Effect.runPromise(Fiber.interrupt(fiber));
  }
  expect(requests[0]?.signal?.aborted).toBe(false);
  const renumbered = push(provider, createEvent(2, "a"));
  release();
  await renumbered;
  expect(requests.map(({ turn }) => turn)).toEqual([undefined, expect.any(String)]);
  expect(await readServerNotes(storeId, urls)).toEqual(["b1", "a2"]);
});

test("the request for a turn is withdrawn when the pull ends", async () => {
  const { provider, requests, release, pull } = await openWithHeldPushes();
  const fiber = Effect.runFork(provider.push([createEvent(1, "a")]));
  await expect.poll(() => requests.length).toBe(1);
  await pull.stop();
  expect(requests[0]?.signal?.aborted).toBe(true);
  expect(await Effect.runPromise(provider.isConnected)).toBe(false);
  release();
  await Effect.runPromise(Fiber.interrupt(fiber));
  expect(requests).toHaveLength(1);
});

test("a push without a live pull asks for no turn", async () => {
  const storeId = createStoreId();
  await node.seed(storeId, 1);
  const requestUrls: string[] = [];
  const recordingFetch: Fetch = (url, init) => {
    requestUrls.push(url);
    return fetch(url, init);
  };
  const provider = await openProvider(storeId, "a", { urls, fetch: recordingFetch });
  expect(await getFailure(provider.push([createEvent(1, "a")]))).toMatchObject({ _tag: "ServerAheadError" });
  expect(requestUrls).toEqual([expect.stringMatching(/\/events$/)]);
});

test("the pull of its events completes a push whose acknowledgement never arrives", async () => {
  let pushCount = 0;
  const lossyFetch: Fetch = async (url, init) => {
    if (init.method !== "POST") return fetch(url, init);
    pushCount++;
    await fetch(url, init);
    return new Promise((_, reject) => init.signal?.addEventListener("abort", () => reject(init.signal?.reason)));
  };
  const provider = await openProvider(createStoreId(), "a", { urls, fetch: lossyFetch });
  await startLivePull(provider);
  await push(provider, createEvent(1, "a"));
  await push(provider, createEvent(2, "a"));
  expect(pushCount).toBe(2);
});

test("a push without a response is repeated", async () => {
  const storeId = createStoreId();
  let pushCount = 0;
  const lossyFetch: Fetch = (url, init) =>
    init.method === "POST" && ++pushCount === 1
      ? new Promise((_, reject) => init.signal?.addEventListener("abort", () => reject(init.signal?.reason)))
      : fetch(url, init);
  const provider = await openProvider(storeId, "a", { urls, fetch: lossyFetch });
  await startLivePull(provider);
  await push(provider, createEvent(1, "a"));
  expect(await readServerNotes(storeId, urls)).toEqual(["a1"]);
});

test("only a replaced history is a backend ID mismatch, and only on request", async () => {
  const start = Option.some({ eventSequenceNumber: createEvent(3, "a").seqNum, metadata: Option.none() });
  const getPullFailure = async (reportsBackendIdMismatch: boolean, send: Fetch = fetch) => {
    const provider = await openProvider(createStoreId(), "a", { urls, fetch: send, reportsBackendIdMismatch });
    return (await getFailure(Stream.runDrain(provider.pull(start))))._tag;
  };
  expect(await getPullFailure(false)).toBe("UnknownError");
  expect(await getPullFailure(true)).toBe("BackendIdMismatchError");
  expect(await getPullFailure(true, () => Promise.reject(new Error("the node is down")))).toBe("IsOfflineError");
});

test("a pull fails if the log has lost an acknowledged event that was never pulled", async () => {
  const [storeId, emptyStoreId] = [createStoreId(), createStoreId()];
  const errors: unknown[] = [];
  const provider = await openProvider(storeId, "a", {
    urls,
    onError: (error) => errors.push(error),
    fetch: (url, init) => fetch(init.method === "POST" ? url.replace(storeId, emptyStoreId) : url, init),
  });
  await Effect.runPromise(provider.push([createEvent(1, "a")]));
  await getFailure(Stream.runDrain(provider.pull(Option.none())));
  expect(errors).toMatchObject([{ code: "history_mismatch" }]);
});

test("a pull fails if the log has replaced an acknowledged event that was never pulled", async () => {
  const [storeId, otherStoreId] = [createStoreId(), createStoreId()];
  await push(await openProvider(storeId, "b", { urls }), createEvent(1, "b"));
  const errors: unknown[] = [];
  const provider = await openProvider(storeId, "a", {
    urls,
    onError: (error) => errors.push(error),
    fetch: (url, init) => fetch(init.method === "POST" ? url.replace(storeId, otherStoreId) : url, init),
  });
  await push(provider, createEvent(1, "a"));
  await getFailure(Stream.runDrain(provider.pull(Option.none())));
  expect(errors).toMatchObject([{ code: "history_mismatch" }]);
});

test("a success response that is not a node's does not acknowledge a push", async () => {
  const provider = await openProvider(createStoreId(), "a", { urls, fetch: async () => new Response("<html>") });
  expect(await getFailure(provider.push([createEvent(1, "a")]))).toMatchObject({ _tag: "IsOfflineError" });
});

test("connect sets isConnected only if a node answers", async () => {
  const provider = await openProvider(createStoreId(), "a", { urls });
  expect(await Effect.runPromise(provider.isConnected)).toBe(false);
  await Effect.runPromise(Effect.scoped(provider.connect));
  expect(await Effect.runPromise(provider.isConnected)).toBe(true);
  await push(provider, createEvent(1, "a"));
  await push(provider, createEvent(2, "a"));

  const offline = await openProvider(createStoreId(), "a", { urls, fetch: async () => new Response("{}") });
  expect(await getFailure(Effect.scoped(offline.connect))).toMatchObject({ _tag: "IsOfflineError" });
  expect(await Effect.runPromise(offline.isConnected)).toBe(false);
});

test("after connect, a push on earlier events waits until a pull has verified them", async () => {
  const storeId = createStoreId();
  await node.seed(storeId, 1);
  const bodies: unknown[] = [];
  const recordingFetch: Fetch = (url, init) => {
    if (init.body) bodies.push(JSON.parse(init.body as string));
    return fetch(url, init);
  };
  const provider = await openProvider(storeId, "a", { urls, fetch: recordingFetch });
  await Effect.runPromise(Effect.scoped(provider.connect));
  await Promise.all([push(provider, createEvent(2, "a")), pullPages(provider)]);
  expect(bodies).toMatchObject([{ base_cursor: expect.any(String) }]);
});

test.each(FOREIGN_RESPONSES)("a store keeps syncing after a proxy's response %i %s", async (status, body) => {
  const storeId = createStoreId();
  const device = await openDevice(storeId, "a", { urls, fetch: createAlternatingFetch(status, body) });
  await device.addNotes("a1");
  await device.waitForHead(1);
  expect(await readServerNotes(storeId, urls)).toEqual(["a1"]);
});

test("a store keeps syncing after a proxy's 404 that outlasts the retries of a request", async () => {
  let isRouted = false;
  const device = await openDevice(createStoreId(), "a", {
    urls,
    fetch: async (url, init) => (isRouted ? fetch(url, init) : new Response("no route", { status: 404 })),
  });
  await device.addNotes("a1");
  await expect.poll(() => device.errors[0]).toMatchObject({ code: "unavailable", status: 404 });
  isRouted = true;
  await device.waitForHead(1);
});
