import { createServer } from "node:http";
import { describe, expect, onTestFinished, test } from "vitest";
import { WebSocketServer } from "ws";
import * as encoders from "../src/generated/lineal/v1/sync_encode_pb.js";
import { ClientEnvelope } from "../src/generated/lineal/v1/sync_pb.js";
import { createReader, ServerError } from "../src/index.js";
import { Planner } from "../src/transport/failover.js";
import { openDevice, shareNode, startProxy } from "./support/fixture.js";
import { collect, createNotes } from "./support/jobs.js";
import { createStoreId, findUnusedUrl, listenOnLoopback, mintToken } from "./support/server.js";

describe("tokens", () => {
  const secret = "a secret of at least thirty-two bytes";
  const getNode = shareNode(`--jwt-secret=${secret}`);
  const mintWriteToken = (lifetime: string) =>
    mintToken(secret, "--right=write", "--all-stores", "--client-id=phone", `--lifetime=${lifetime}`);

  test("are refreshed on the open connection, also after a failure of the source", async () => {
    const proxy = await startProxy(getNode().url);
    let callCount = 0;
    const getToken = async () => {
      if (++callCount === 2) throw new Error("login is down");
      return mintWriteToken(callCount === 1 ? "12s" : "1h");
    };
    const store = await openDevice(createStoreId(), undefined, {
      clientId: "phone",
      server: { urls: [proxy.url], getToken },
    });
    await new Promise((resolve) => setTimeout(resolve, 13_000));
    await store.commitAll(createNotes(1));
    await store.waitUntilSynced();
    expect([callCount, proxy.connectionCount, store.getStatus().lastError]).toEqual([3, 1, undefined]);
  });

  test("a rejected token is replaced and no commit is lost", async () => {
    let token = "expired";
    const server = { urls: [getNode().url], getToken: () => token };
    const store = await openDevice(createStoreId(), undefined, { clientId: "phone", server });
    const receipt = await store.commit({ type: "note", data: { index: 1 } });
    await expect
      .poll(() => store.getStatus())
      .toMatchObject({ state: "unauthenticated", lastError: { code: "unauthenticated" } });
    token = mintWriteToken("1h");
    store.notifyNetworkAvailable();
    expect((await receipt.wait()).kind).toBe("confirmed");
  });

  test("a reader renews a rejected token and reports a missing right", async () => {
    const tokens = ["expired", mintToken(secret, "--store=open")];
    const server = {
      urls: [getNode().url],
      getToken: () => (tokens.length > 1 ? tokens.shift() : tokens[0]) as string,
    };
    expect((await createReader("open", server).readPage()).isEnd).toBe(true);
    await expect(collect(createReader("other", server).stream())).rejects.toMatchObject({
      code: "forbidden",
      status: 403,
    });
  });
});

describe("addresses", () => {
  const getNode = shareNode();

  test("unreachable ones are skipped", async () => {
    const server = { urls: [await findUnusedUrl(), `${getNode().url}/`, await findUnusedUrl()] };
    const store = await openDevice(createStoreId(), undefined, { server });
    await store.waitUntilSynced();
    expect(store.getStatus().url).toBe(getNode().url);
    expect((await createReader(store.storeId, server).readPage()).isEnd).toBe(true);
  });

  test("a malformed one is refused", async () => {
    await expect(openDevice("store", "ws://127.0.0.1")).rejects.toMatchObject({ code: "invalid" });
  });

  test("a silent connection is replaced after a push", async () => {
    const proxy = await startProxy(getNode().url);
    const store = await openDevice(createStoreId(), proxy.url);
    await store.waitUntilSynced();
    proxy.discardsUpstream = proxy.discardsDownstream = true;
    const receipt = await store.commit({ type: "note", data: { index: 1 } });
    await expect.poll(() => store.getStatus().lastError?.message).toMatch(/has sent nothing/);
    proxy.heal();
    expect((await receipt.wait()).kind).toBe("confirmed");
  });

  test("a redirect is followed", async () => {
    const server = createServer();
    const acceptsRedirect: boolean[] = [];
    new WebSocketServer({ server }).on("connection", (socket) =>
      socket.once("message", (data: Buffer) => {
        const hello = ClientEnvelope.decode(data).messages[0]?.body;
        acceptsRedirect.push(hello?.$case === "hello" && hello.value.acceptsRedirect);
        const body = {
          $case: "error",
          value: {
            code: "redirect",
            message: "",
            forbiddenTopics: [] as string[],
            retryAfterMs: 0,
            redirectUrl: getNode().url,
          },
        } as const;
        socket.send(encoders.ServerEnvelope.encode({ messages: [{ body }] }).finish());
        socket.close();
      }),
    );
    onTestFinished(() => void server.close());
    const store = await openDevice(createStoreId(), await listenOnLoopback(server));
    await store.waitUntilSynced();
    expect([store.getStatus().url, acceptsRedirect]).toEqual([getNode().url, [true]]);
  });

  const redirect = (redirectUrl: string) => new ServerError({ code: "redirect", message: "", redirectUrl });

  test.each([
    ["would leave TLS", [redirect("http://b.example")], "https://a.example", false],
    ["leads nowhere", [redirect("https://b.example"), new Error("refused")], "https://a.example", false],
    ["leads to another", [redirect("https://b.example"), redirect("https://c.example")], "https://c.example", false],
    ["is not yet followed", [redirect("https://b.example")], "https://b.example", true],
    [
      "is shed",
      [redirect("https://b.example"), new ServerError({ code: "overloaded", message: "" })],
      "https://a.example",
      true,
    ],
  ])("the attempt after a redirect that %s", (_, errors, url, acceptsRedirect) => {
    const planner = new Planner(["https://a.example"]);
    for (const error of errors) planner.recordFailure(0, planner.begin(), error);
    const target = planner.begin();
    expect(target).toMatchObject({ url, acceptsRedirect });
    if (acceptsRedirect) return;
    planner.recordFailure(0, target, new Error("refused"));
    expect(planner.begin()).toMatchObject({ url: "https://a.example", acceptsRedirect: false });
  });
});
