import { describe, expect, test } from "vitest";
import { sleep, TIME_SLICE_MS } from "../src/async.js";
import {
  createReader,
  type Filter,
  HEAD,
  type Message,
  type PageOptions,
  type Reader,
  type Server,
} from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, shareNode, startOwnNode, startProxy } from "./support/fixture.js";
import { collect, createNotes, type Events, listEvents, readThrough } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

const listSeqs = (messages: Message<Events>[]) => listEvents(messages).map((event) => event.seq);
const createRange = (first: number, last: number) =>
  Array.from({ length: last - first + 1 }, (_, index) => first + index);

async function readAllPages(reader: Reader<Events>, options: PageOptions<Events>): Promise<Message<Events>[]> {
  const page = await reader.readPage(options);
  expect(page.messages.length).toBeLessThanOrEqual(options.limit ?? 100);
  const next = { ...options, [options.before ? "before" : "after"]: page.cursor };
  return page.isEnd ? page.messages : [...page.messages, ...(await readAllPages(reader, next))];
}

async function openSyncedDevice(storeId: string, retainedSize: number) {
  const store = await openDevice(storeId, getNode().url, { retainedSize });
  await store.waitUntilSynced();
  return store;
}

test.each(["/", ".", "..", "../../../x"])("a reader addresses the store %s", async (storeId) => {
  const response = await fetch(`${getNode().url}/v1/stores/-/events?store_id=${storeId}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ client_id: "writer", base_seq: 0, events: [{ id: "a", type: "note", data: storeId }] }),
  });
  expect(response.status, await response.text()).toBe(200);
  const page = await createReader(storeId, { urls: [getNode().url] }).readPage({});
  expect(page.messages).toMatchObject([{ event: { data: storeId } }]);
});

describe.each<[string, (storeId: string) => Promise<Reader<Events>>]>([
  ["a reader", async (storeId) => createReader(storeId, { urls: [getNode().url] })],
  ["a store that retains everything", (storeId) => openSyncedDevice(storeId, 1 << 30)],
  ["a store that retains one batch", (storeId) => openSyncedDevice(storeId, 0)],
])("%s", (_, openReader) => {
  test("streams and pages the log with the server's cursors", async () => {
    const storeId = createStoreId();
    await getNode().seed(storeId, 9000);
    await getNode().seed(storeId, 3, () => '{"number":1}', "ticket");
    await getNode().seed(storeId, 500);
    const reader = await openReader(storeId);
    const messages = await collect(reader.stream());
    expect(listSeqs(messages)).toEqual(createRange(1, 9503));
    expect(messages.pop()?.kind).toBe("caught_up");
    const head = await (await fetch(`${getNode().url}/v1/stores/${encodeURIComponent(storeId)}/head`)).json();
    expect(messages.at(-1)?.cursor).toBe(head.cursor);
    expect(listSeqs(await collect(reader.stream({ after: messages[4320]?.cursor })))).toEqual(createRange(4322, 9503));

    expect(await readAllPages(reader, { limit: 700 })).toEqual(messages);
    expect(await readAllPages(reader, { before: HEAD, limit: 700 })).toEqual(messages.toReversed());
    const filter = { types: ["ticket"] } as const;
    const filtered = await collect(reader.stream({ filter }));
    expect([listSeqs(filtered), filtered.at(-1)?.cursor]).toEqual([[9001, 9002, 9003], head.cursor]);
    expect(listSeqs(await readAllPages(reader, { filter, limit: 2 }))).toEqual([9001, 9002, 9003]);
    expect(listSeqs(await readAllPages(reader, { filter, before: HEAD, limit: 2 }))).toEqual([9003, 9002, 9001]);
  });

  test("follows from the head until its signal aborts", async () => {
    const [storeId, controller] = [createStoreId(), new AbortController()];
    await getNode().seed(storeId, 2);
    const stream = (await openReader(storeId)).stream({ after: HEAD, isLive: true, signal: controller.signal });
    expect(listSeqs(await readThrough(stream, "caught_up"))).toEqual([]);
    await getNode().seed(storeId, 1);
    expect(listSeqs(await readThrough(stream, "confirmed"))).toEqual([3]);
    const next = stream.next();
    controller.abort(new Error("finished"));
    await expect(next).rejects.toThrow("finished");
  });

  test("refuses foreign and malformed cursors", async () => {
    const [storeId, otherId] = [createStoreId(), createStoreId()];
    await getNode().seed(storeId, 3);
    await getNode().seed(otherId, 5);
    const reader = await openReader(storeId);
    const foreign = await collect(createReader(otherId, { urls: [getNode().url] }).stream());
    for (const { cursor } of foreign) {
      await expect(collect(reader.stream({ after: cursor }))).rejects.toMatchObject({ code: "history_mismatch" });
      await expect(reader.readPage({ before: cursor })).rejects.toMatchObject({ code: "history_mismatch" });
    }
    for (const options of [
      { after: "x" },
      { after: `${foreign[0]?.cursor}.e30` },
      { limit: 0 },
      { before: HEAD, after: HEAD },
    ]) {
      await expect(reader.readPage(options)).rejects.toMatchObject({ code: "invalid" });
    }
  });
});

test("a pending stream resumes across a restart with a rollback and a drop", async () => {
  const [storeId, storage] = [createStoreId(), sqliteFileStorage(createTemporaryPath())];
  const offline = await openDevice(storeId, undefined, { storage });
  const [claim, note] = await offline.commitAll([{ type: "claim", data: { job: "1", by: "me" } }, ...createNotes(1)]);
  const shown = await collect(offline.stream({ includePending: true }));
  expect(shown.map((message) => message.kind)).toEqual(["pending", "pending", "stale"]);
  await offline.close();

  await getNode().seed(storeId, 1, () => '{"job":"1","by":"other"}', "claim");
  const online = await openDevice(storeId, getNode().url, { storage });
  await online.waitUntilSynced();
  await online.close();

  const after = shown.at(-1)?.cursor;
  const reopened = await openDevice(storeId, undefined, { storage });
  const rollback = { kind: "rollback", eventIds: [claim?.id, note?.id] };
  expect(await collect(reopened.stream({ after, includePending: true }))).toMatchObject([
    rollback,
    { kind: "confirmed", event: { clientId: "seed" } },
    { kind: "confirmed", event: { id: note?.id } },
    { kind: "dropped", eventIds: [claim?.id], reason: "claimed by other" },
    { kind: "stale" },
  ]);
  const reader = createReader(storeId, { urls: [getNode().url] });
  expect((await collect(reader.stream({ after })))[0]).toMatchObject(rollback);
});

test("events that an offline store no longer retains fail a page and delay a live stream", async () => {
  const storeId = createStoreId();
  await getNode().seed(storeId, 9000);
  const store = await openSyncedDevice(storeId, 0);
  store.goOffline();
  await expect(store.readPage()).rejects.toMatchObject({ code: "offline" });
  const stream = store.stream({ isLive: true });
  expect(await readThrough(stream, "stale")).toHaveLength(1);
  store.goOnline();
  expect(listSeqs(await readThrough(stream, "caught_up"))).toEqual(createRange(1, 9000));
});

test("a live stream that lags behind the retained events reads its backlog without the server", async () => {
  const storeId = createStoreId();
  const store = await openSyncedDevice(storeId, 0);
  const stream = store.stream({ isLive: true });
  await readThrough(stream, "caught_up");
  for (let count = 500; count <= 2000; count += 500) {
    await getNode().seed(storeId, 500);
    await expect.poll(() => store.getStatus().seq).toBe(count);
  }
  store.goOffline();
  expect(listSeqs(await readThrough(stream, "stale"))).toEqual(createRange(1, 2000));
  await stream.return();
});

test("a stream leaves the link to pending events between its downloads", async () => {
  const [storeId, fetchDurationMs, fetchTimes] = [createStoreId(), 100, [] as number[]];
  for (let count = 0; count < 10_000; count += 500) await getNode().seed(storeId, 500);
  const proxy = await startProxy(getNode().url);
  const server: Server = {
    urls: [proxy.url],
    async fetch(url, init) {
      if (url.includes("/blocks")) {
        fetchTimes.push(performance.now());
        await sleep(fetchDurationMs);
      }
      return fetch(url.replace(proxy.url, getNode().url), init as RequestInit);
    },
  };
  const store = await openDevice(storeId, undefined, { server, retainedSize: 0 });
  await store.waitUntilSynced();
  proxy.discardsUpstream = true;
  await store.commitAll(createNotes(1));
  expect(listSeqs(await collect(store.stream()))).toEqual(createRange(1, 10_000));
  expect((fetchTimes[1] as number) - (fetchTimes[0] as number)).toBeGreaterThan(3.5 * fetchDurationMs);
});

test("a reader reports a dead node as stale and continues without a gap", async () => {
  const [storeId, node] = [createStoreId(), await startOwnNode()];
  await node.seed(storeId, 2);
  const stream = createReader<Events>(storeId, { urls: [node.url] }).stream({ isLive: true });
  expect(listSeqs(await readThrough(stream, "caught_up"))).toEqual([1, 2]);
  await node.kill();
  expect(await readThrough(stream, "stale")).toHaveLength(1);
  await node.restart();
  await node.seed(storeId, 2);
  expect(listSeqs(await readThrough(stream, "caught_up"))).toEqual([3, 4]);
  await stream.return();
});

test.each([{ types: [] }, { types: ["note"] }])(
  "a reader's bounded stream keeps its end after a failure: %j",
  async (filter) => {
    const [storeId, node] = [createStoreId(), getNode()];
    await node.seed(storeId, 3);
    let hasFailed = false;
    const fetchWithFailure = async (url: string, init: RequestInit) => {
      const response = await fetch(url, init);
      if (hasFailed || url.includes("/head")) return response;
      hasFailed = true;
      await Promise.all([node.seed(storeId, 2), response.body?.cancel()]);
      return new Response("", response);
    };
    const reader = createReader<Events>(storeId, { urls: [node.url], fetch: fetchWithFailure });
    expect(listSeqs(await collect(reader.stream({ filter: filter as Filter<Events> })))).toEqual([1, 2, 3]);
  },
);

test("a filtered stream of interleaved pending events has short cursors, and lets other tasks run", async () => {
  const store = await openDevice(createStoreId(), undefined);
  const ticket = { type: "ticket", data: { number: 0 } } as const;
  await store.commitAll(createNotes(500).flatMap((note) => [note, ticket]));
  const options = { includePending: true, filter: { types: ["note"] } } as const;
  let [cursor, hasTaskRun, wasInterrupted] = ["", false, false];
  for await (const message of store.stream(options)) {
    if (!cursor) {
      setImmediate(() => (hasTaskRun = true));
      for (const endTime = performance.now() + TIME_SLICE_MS; performance.now() <= endTime;);
    }
    [cursor, wasInterrupted] = [message.cursor, hasTaskRun];
  }
  expect([wasInterrupted, cursor.length < 1000]).toEqual([true, true]);
  expect(await collect(store.stream({ ...options, after: cursor }))).toMatchObject([{ kind: "stale", cursor }]);
});
