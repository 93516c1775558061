import { readdirSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test, vi } from "vitest";
import { createCluster, type LinealError } from "../src/index.js";
import { runSnapshotWorker, type SnapshotWorkerOptions } from "../src/node.js";
import { shareNode, startOwnNode } from "./support/fixture.js";
import { collect } from "./support/jobs.js";
import { createStoreId, mintToken } from "./support/server.js";
import { publishSnapshot, seedNotes } from "./support/snapshots.js";
import { createApp } from "./support/versioned-app.js";

const getNode = shareNode();

function startWorker(url: string, options: Partial<SnapshotWorkerOptions>) {
  const controller = new AbortController();
  const observed = { seqs: {} as Record<string, number>, errors: [] as LinealError[], reducedCount: 0 };
  const stopped = runSnapshotWorker({
    server: { urls: [url] },
    minEventCount: 10,
    signal: controller.signal,
    onPublished: ({ storeId, seq }) => (observed.seqs[storeId] = seq),
    onError: (_, error) => observed.errors.push(error),
    reduce(transaction, { type }) {
      if (type === "malformed") throw new Error("unknown type");
      observed.reducedCount++;
      transaction.set("seq", transaction.getSeq());
    },
    ...options,
  });
  onTestFinished(() => {
    controller.abort();
    return stopped;
  });
  return observed;
}

test("a worker outlasts a proxy's 404 for the feed", async () => {
  const storeId = createStoreId();
  await getNode().seed(storeId, 10);
  let requestCount = 0;
  const notFound = () =>
    Response.json(
      { error: { code: "not_found", message: "no such path" } },
      { status: 404, headers: { "Cache-Control": "no-store" } },
    );
  const { seqs } = startWorker(getNode().url, {
    prefix: storeId,
    server: {
      urls: [getNode().url],
      fetch: async (url, init) => (++requestCount <= 2 ? notFound() : fetch(url, init)),
    },
  });
  await expect.poll(() => seqs[storeId], { timeout: 30_000 }).toBe(10);
});

test("the list and the feed name the stores of a prefix, and the feed resumes across a restart", async () => {
  const node = await startOwnNode();
  for (const storeId of ["crew/1", "crew/2", "other"]) await node.seed(storeId, 2);
  const cluster = createCluster({ urls: [node.url] });
  const listIds = async () =>
    (await collect(cluster.listStores({ prefix: "crew/" }))).flatMap(({ stores }) =>
      stores.map(({ storeId }) => storeId),
    );
  await expect.poll(async () => (await listIds()).sort()).toEqual(["crew/1", "crew/2"]);
  let after: string | undefined;
  for await (const { cursor, hasMore } of cluster.watchStores({ prefix: "crew/" })) {
    after = cursor;
    if (!hasMore) break;
  }
  const findChange = async () => {
    for await (const { stores } of cluster.watchStores({ prefix: "crew/", after }))
      for (const store of stores) if (store.headSeq === 3) return store;
  };
  await node.kill();
  const change = findChange();
  await node.restart();
  await node.seed("crew/2", 1);
  expect(await change).toEqual({ storeId: "crew/2", headSeq: 3, isDeleted: false, generation: expect.any(String) });
  expect((await cluster.createReader("crew/2").readPage()).messages).toHaveLength(3);
});

test("the feed marks a new listing, and the worker publishes again for another history of equal length", async () => {
  const [former, current] = [await startOwnNode(), await startOwnNode()];
  for (const node of [former, current]) await node.seed("a", 10);
  let target = former;
  const server = {
    urls: [former.url],
    fetch: (url: string, init: RequestInit) => fetch(url.replace(former.url, target.url), init),
  };
  const observed = startWorker(former.url, { server });
  let after: string | undefined;
  const readPage = async () => {
    const { value } = await createCluster(server).watchStores({ after }).next();
    after = value?.cursor;
    return value;
  };
  await expect.poll(readPage).toMatchObject({ isRelisting: false, hasMore: false });
  await expect.poll(() => observed.seqs.a).toBe(10);
  [observed.seqs, target] = [{}, current];
  await former.seed("other", 1);
  expect(await readPage()).toMatchObject({ isRelisting: true });
  await expect.poll(() => observed.seqs.a).toBe(10);
});

test("rejected tokens end the feed, and are the reason of a stale stream", async () => {
  const storeId = createStoreId();
  await getNode().seed(storeId, 1);
  const createExpiringCluster = (respondFirst: typeof fetch) => {
    let requestCount = 0;
    const error = { code: "unauthenticated", message: "the token has expired" };
    const reject = () => Response.json({ error }, { status: 401, headers: { "Lineal-Node": "1" } });
    return createCluster({
      urls: [getNode().url],
      getToken: () => "fixed",
      fetch: async (url, init) => (++requestCount === 1 ? respondFirst(url, init) : reject()),
    });
  };
  await expect(collect(createExpiringCluster(fetch).watchStores())).rejects.toMatchObject({ code: "unauthenticated" });

  const endAtHead: typeof fetch = (url, init) => fetch(String(url).replace("until=never", "until=head"), init);
  const reasons: string[] = [];
  const reader = createExpiringCluster(endAtHead).createReader(storeId);
  for await (const message of reader.stream({ isLive: true, filter: { types: ["none"] } }))
    if (message.kind === "stale" && reasons.push(message.reason) === 2) break;
  expect(reasons).toEqual([expect.stringContaining("stream ended"), expect.stringContaining("token has expired")]);
});

test("the worker renews the snapshots that are due, each from the previous one", async () => {
  const node = await startOwnNode();
  const observed = startWorker(node.url, { concurrency: 2 });
  for (const storeId of ["a", "b", "c"]) await node.seed(storeId, 10);
  await node.seed("small", 9);
  await expect.poll(() => observed.seqs).toEqual({ a: 10, b: 10, c: 10 });
  await node.kill();
  await node.restart();
  await node.seed("a", 9);
  await node.seed("b", 10);
  await expect.poll(() => observed.seqs).toEqual({ a: 10, b: 20, c: 10 });
  expect(observed.reducedCount).toBe(40);
});

test("the worker replaces a part that the node has lost, although no snapshot is due", async () => {
  const node = await startOwnNode();
  await node.seed("a", 10);
  await publishSnapshot(node.url, "a");
  const { snapshot } = await (await fetch(`${node.url}/v1/stores/a/snapshots/1`)).json();
  const [directory, partId] = [join(node.directory, "snapshots"), snapshot.parts[0].id];
  rmSync(join(directory, readdirSync(directory)[0] as string, partId));
  await publishSnapshot(node.url, "a");
  expect((await fetch(`${node.url}/v1/stores/a/snapshot-parts/${partId}`)).status).toBe(200);
});

test("each store can have its own reducer and initial view", async () => {
  const [node, prefix] = [getNode(), createStoreId()];
  for (const name of ["a", "b"]) await node.seed(prefix + name, 10);
  const [selectedIds, initialValues] = [new Set<string>(), new Set<unknown>()];
  const observed = startWorker(node.url, {
    prefix,
    reduce: undefined,
    initialView: (storeId) => [["owner", storeId]],
    selectReducer(storeId) {
      selectedIds.add(storeId);
      return storeId.endsWith("a") ? (view) => void initialValues.add(view.get("owner")) : undefined;
    },
  });
  await expect.poll(() => [selectedIds.size, observed.seqs]).toEqual([2, { [`${prefix}a`]: 10 }]);
  expect([...initialValues]).toEqual([`${prefix}a`]);
});

test("a malformed event delays only its store, until an operator marks it", async () => {
  const [node, prefix] = [getNode(), createStoreId()];
  await node.seed(`${prefix}/bad`, 1, undefined, "malformed");
  for (const name of ["bad", "good"]) await node.seed(`${prefix}/${name}`, 10);
  const observed = startWorker(node.url, { prefix, concurrency: 1 });
  await expect.poll(() => observed.errors[0]).toMatchObject({ code: "reducer", seq: 1 });
  await expect.poll(() => observed.seqs).toEqual({ [`${prefix}/good`]: 10 });
  const body = JSON.stringify({ store_id: `${prefix}/bad`, seq: 1 });
  expect((await fetch(`${node.url}/v1/admin/mark-event`, { method: "POST", body })).ok).toBe(true);
  await expect.poll(() => observed.seqs[`${prefix}/bad`]).toBe(11);
});

test.each([
  ["\ud800", "", "lone surrogate"],
  ["large", "x".repeat(5 << 20), 'view key "large" has a value of'],
])("the worker names the entry that no part can hold: %#", async (key, value, message) => {
  const storeId = createStoreId();
  await getNode().seed(storeId, 1);
  const published = publishSnapshot(getNode().url, storeId, { reduce: (view) => view.set(key as "job/", value) });
  await expect(published).rejects.toThrow(message);
});

test("the worker rejects invalid options, and a token that does not cover its prefix", async () => {
  const secret = "0123456789abcdef0123456789abcdef";
  const { url } = await startOwnNode(`--jwt-secret=${secret}`);
  const token = mintToken(secret, "--store-prefix=crew/", "--publish-snapshots");
  const options = { server: { urls: [url], getToken: () => token }, reduce() {} };
  await expect(runSnapshotWorker({ ...options, concurrency: 0 })).rejects.toThrow("concurrency is the number 0");
  await expect(runSnapshotWorker(options)).rejects.toMatchObject({ code: "forbidden" });
});

test("the worker reports a feed that makes no progress", async () => {
  const proxy = createServer((_, response) => response.writeHead(414).end());
  await new Promise<void>((resolve) => proxy.listen(0, "127.0.0.1", resolve));
  onTestFinished(() => void proxy.close());
  const { errors } = startWorker(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`, {});
  await expect.poll(() => errors[0]?.message, { timeout: 30_000 }).toContain("414");
});

/** Returns a fetch that sends a part's first 15 bytes at one a second, then the rest unless isStalled. Its first poll gets no answer. */
function createSlowUplink(isStalled: boolean) {
  const counts = { upload: 0, poll: 0 };
  async function* sendSlowly(body: Uint8Array) {
    for (const byte of body.subarray(0, isStalled ? 1 : 15)) yield await sleep(1000, Uint8Array.of(byte));
    if (isStalled) await new Promise(() => {});
    yield body.subarray(15);
  }
  async function fetchSlowly(url: string, init: RequestInit): Promise<Response> {
    if (url.endsWith("/healthz") && ++counts.poll === 1) return new Promise(() => {});
    if (init.method !== "PUT" || ++counts.upload > 1) return fetch(url, init);
    return fetch(url, { ...init, body: sendSlowly(init.body as Uint8Array), duplex: "half" } as unknown as RequestInit);
  }
  return { counts, fetchSlowly };
}

test.each([
  ["continues an upload whose bytes reach the node", false, 1],
  ["repeats an upload that stalls", true, 2],
])("the worker %s", async (_, isStalled, expectedUploadCount) => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  await getNode().seed(storeId, 1);
  const { counts, fetchSlowly } = createSlowUplink(isStalled);
  await publishSnapshot(url, storeId, {
    server: { urls: [url], fetch: fetchSlowly },
    reduce: (view) => view.set("job/", "open"),
  });
  expect(counts.upload).toBe(expectedUploadCount);
});

test("the worker posts its manifest during an upload, before the node's grace period ends", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  await getNode().seed(storeId, 1);
  vi.useFakeTimers({ toFake: ["setInterval", "clearInterval"] });
  onTestFinished(() => void vi.useRealTimers());
  let postCount = 0;
  const renewalCounts: number[] = [];
  async function countRenewals(): Promise<number> {
    postCount = 0;
    await vi.advanceTimersByTimeAsync(5 * 60_000);
    return postCount;
  }
  async function fetchSlowly(target: string, init: RequestInit): Promise<Response> {
    if (init.method === "POST") postCount++;
    while (init.method === "PUT" && renewalCounts.length < 5) renewalCounts.push(await countRenewals());
    return fetch(target, init);
  }
  await publishSnapshot(url, storeId, {
    server: { urls: [url], fetch: fetchSlowly },
    reduce: (view) => view.set("job/", "open"),
  });
  expect(renewalCounts.filter((count) => count > 0)).toHaveLength(5);
  expect(await countRenewals()).toBe(0);
});

test("four stores make four uploads at a time, also after one has failed", async () => {
  const [node, prefix] = [getNode(), createStoreId()];
  for (const name of ["a", "b", "c", "d"]) await seedNotes(node, prefix + name, 150);
  const counts = { post: 0, upload: 0, running: 0, maxRunning: 0 };
  async function fetchAndCount(url: string, init: RequestInit): Promise<Response> {
    if (init.method === "POST") return fetch(url, init).finally(() => counts.post++);
    if (init.method !== "PUT") return fetch(url, init);
    counts.maxRunning = Math.max(counts.maxRunning, ++counts.running);
    try {
      while (counts.post < 4 || counts.maxRunning < 4)
        await sleep(10, undefined, { signal: init.signal as AbortSignal });
      if (++counts.upload > 1) return await fetch(url, init);
      const error = { code: "forbidden", message: "injected" };
      return Response.json({ error }, { status: 403, headers: { "Lineal-Node": "1" } });
    } finally {
      counts.running--;
    }
  }
  const { seqs, errors } = startWorker(node.url, {
    prefix,
    server: { urls: [node.url], fetch: fetchAndCount },
    reduce: createApp(1).reduce as SnapshotWorkerOptions["reduce"],
  });
  await expect.poll(() => Object.keys(seqs), { timeout: 30_000 }).toHaveLength(4);
  expect(errors).toMatchObject([{ code: "forbidden" }]);
  expect(counts.maxRunning).toBe(4);
});

test("the stalled uploads of a large view delay no other store", async () => {
  const [node, prefix] = [getNode(), createStoreId()];
  await seedNotes(node, `${prefix}large`, 300);
  let [stalledCount, abortedCount] = [0, 0];
  function fetchOrStall(url: string, init: RequestInit): Promise<Response> {
    if (init.method !== "PUT" || !url.includes("large/")) return fetch(url, init);
    stalledCount++;
    return sleep<Response>(600_000, undefined, { signal: init.signal as AbortSignal }).finally(() => abortedCount++);
  }
  const abortedCounts: number[] = [];
  startWorker(node.url, {
    prefix,
    server: { urls: [node.url], fetch: fetchOrStall },
    reduce: createApp(1).reduce as SnapshotWorkerOptions["reduce"],
    onPublished: () => abortedCounts.push(abortedCount),
  });
  await expect.poll(() => stalledCount, { timeout: 30_000 }).toBeGreaterThan(0);
  await seedNotes(node, `${prefix}small`, 10);
  await expect.poll(() => abortedCounts, { timeout: 30_000 }).toHaveLength(1);
  expect(abortedCounts).toEqual([0]);
});
