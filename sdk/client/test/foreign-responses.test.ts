import { createServer } from "node:http";
import { expect, onTestFinished, test } from "vitest";
import { createReader, HEAD } from "../src/index.js";
import { parseError } from "../src/transport/http.js";
import { createSocket } from "../src/transport/socket-node.js";
import { openDevice, shareNode } from "./support/fixture.js";
import { createAlternatingFetch, FOREIGN_RESPONSES } from "./support/foreign-responses.js";
import { collect, type Events, listEvents } from "./support/jobs.js";
import { createStoreId, listenOnLoopback } from "./support/server.js";

const getNode = shareNode();

test.each(FOREIGN_RESPONSES)("a proxy's response %i %s is a temporary failure", async (status, body) => {
  const [storeId, urls] = [createStoreId(), [getNode().url]];
  await getNode().seed(storeId, 2);
  const reader = createReader<Events>(storeId, { urls, fetch: createAlternatingFetch(status, body) });
  expect((await reader.readPage({ before: HEAD })).messages).toHaveLength(2);
  expect(listEvents(await collect(reader.stream()))).toHaveLength(2);
  expect(listEvents(await collect(reader.stream({ filter: { types: ["note"] } })))).toHaveLength(2);

  const proxy = createServer((_, response) => response.writeHead(status).end(body));
  onTestFinished(() => proxy.close().closeAllConnections());
  const firstUrls = [await listenOnLoopback(proxy)];
  const store = await openDevice(storeId, undefined, {
    server: { urls, createSocket: (url, subprotocol) => createSocket(firstUrls.pop() ?? url, subprotocol) },
  });
  await store.waitUntilSynced();
  expect(store.getStatus().seq).toBe(2);
});

test("a proxy that rejects a token gets a new one", async () => {
  const tokens = ["new", "old"];
  const reader = createReader(createStoreId(), {
    urls: [getNode().url],
    getToken: () => tokens.pop() as string,
    fetch: async (url, init) =>
      new Headers(init.headers).get("Authorization") === "Bearer new" ? fetch(url) : new Response("", { status: 401 }),
  });
  expect(await reader.readPage()).toMatchObject({ isEnd: true });
});

test.each([1, 2])(
  "a gateway's error in a node's form, at request %i, is a temporary failure",
  async (failedRequestNumber) => {
    const headers = { "Cache-Control": "no-store" };
    const failure = new Response('{"error":{"code":"not_found","message":"no route"}}', { status: 404, headers });
    let requestCount = 0;
    const reader = createReader(createStoreId(), {
      urls: [getNode().url],
      fetch: async (url) => (++requestCount === failedRequestNumber ? failure : fetch(url)),
    });
    await reader.readPage();
    expect(await reader.readPage()).toMatchObject({ isEnd: true });
  },
);

test("only a node can demand a long delay", () => {
  const parseDelayMs = (headers: Record<string, string>) =>
    parseError(new Response("", { status: 503, headers: { "Retry-After": "3600", ...headers } }), "").retryAfterMs;
  expect([parseDelayMs({}), parseDelayMs({ "Lineal-Node": "1" })]).toEqual([5000, 3_600_000]);
});
