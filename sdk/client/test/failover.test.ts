import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import * as encoders from "../src/generated/lineal/v1/sync_encode_pb.js";
import { ServerEnvelope } from "../src/generated/lineal/v1/sync_pb.js";
import { ServerError, type Socket } from "../src/index.js";
import { Planner } from "../src/transport/failover.js";
import type { Attempt } from "../src/transport/redial.js";
import { decodeSavedNode, encodeSavedNode } from "../src/transport/saved-node.js";
import { createSocket } from "../src/transport/socket-node.js";
import { openDevice, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

test("a redirect to the address of an open attempt is declined", () => {
  const planner = new Planner(["http://a", "http://b", "http://c"]);
  const hung = planner.begin();
  planner.redialer.setRedirect(planner.begin(), hung.url);
  expect(planner.begin()).toMatchObject({ url: "http://a", isRedirect: false, acceptsRedirect: false });
});

test("three redirects that open no socket end the acceptance of moves", () => {
  const planner = new Planner(["http://a"]);
  const followRedirect = (isOpened: boolean) => {
    planner.redialer.setRedirect(planner.redialer.createAttempt([]), "http://replica");
    const attempt = planner.redialer.createAttempt([]);
    if (isOpened) planner.recordOpen(0, attempt);
    return planner.redialer.createAttempt([]).acceptsRepeatedRedirect;
  };
  expect([false, false, true, false, false, false].map(followRedirect)).toEqual([true, true, true, true, true, false]);
});

test("a saved node is used only with its cluster", () => {
  const urls = ["https://b", "https://a"];
  expect(encodeSavedNode(["a"], "a")).toBe("3826002220 a");
  expect(decodeSavedNode(urls, encodeSavedNode(urls, "https://node"))).toBe("https://node");
  expect(decodeSavedNode(["https://other"], encodeSavedNode(urls, "https://node"))).toBeUndefined();
  expect(decodeSavedNode(["https://a"], encodeSavedNode(urls, "https://b"))).toBeUndefined();
  expect(urls).toContain(new Planner(urls, Math.random, { lastUrl: "https://node", isRestricted: true }).begin().url);
});

test("the planner makes the decisions of the Go SDK", () => {
  let state = 0;
  const planner = new Planner(["http://c", "http://a", "http://b"], () => {
    state = (5 * state + 3) % 8;
    return state / 8;
  });
  const attempts: Attempt[] = [];
  const decodeEnvelope = (text: string) => ServerEnvelope.decode(Buffer.from(text, "base64")).messages;
  const steps = JSON.parse(readFileSync(new URL("../../../spec/failover-vectors.json", import.meta.url), "utf8"));
  for (const [name, now, ...values] of steps) {
    const attempt = attempts[values[0] - 1] as Attempt;
    const expectOutputs = (...outputs: unknown[]) =>
      expect(outputs, `${name} at ${now}`).toEqual(values.slice(-outputs.length));
    switch (name) {
      case "advance": {
        const { close, dial, shouldPing, deadline } = planner.advance(now, values[0]);
        if (dial) attempts.push(dial);
        expectOutputs(
          close.map((closure) => closure.attempt.number),
          dial !== undefined,
          shouldPing,
          deadline === Infinity ? null : deadline,
        );
        break;
      }
      case "wait":
        expectOutputs(Math.max(planner.redialer.permittedTime - now, 0), Math.max(planner.redialer.retryTime - now, 0));
        break;
      case "begin":
        attempts.push(planner.begin());
        break;
      case "dial":
        attempt.dialTime = now;
        expectOutputs(attempt.url, attempt.acceptsRedirect);
        break;
      case "open":
        planner.recordOpen(now, attempt);
        break;
      case "welcome":
        expectOutputs(planner.recordWelcome(now, attempt, decodeEnvelope(values[1]), values[2]));
        break;
      case "fail": {
        const [, code, retryAfterMs, redirectUrl] = values;
        planner.recordFailure(now, attempt, code && new ServerError({ code, message: "", retryAfterMs, redirectUrl }));
        break;
      }
      case "envelope":
        planner.recordEnvelope(now, decodeEnvelope(values[0]));
        break;
      case "push":
        planner.primary?.recordPush(now, values[0]);
    }
  }
  expect(attempts.length).toBeGreaterThan(50);
});

/** A socket whose events the test can hold back, or add to. */
class ControlledSocket implements Socket {
  binaryType = "arraybuffer";
  isClosed = false;
  readonly #socket: Socket;
  #heldEvents: (() => void)[] | undefined;
  #onMessage: ((event: object) => void) | undefined;

  constructor(
    url: string,
    subprotocol: string,
    public heldType?: "open" | "message",
  ) {
    this.#socket = createSocket(url, subprotocol);
    this.#socket.binaryType = this.binaryType;
  }

  get heldCount() {
    return this.#heldEvents?.length ?? 0;
  }

  addEventListener(type: "open" | "close" | "error" | "message", listener: (event: object) => void) {
    if (type === "message") this.#onMessage = listener;
    this.#socket.addEventListener(type, (event) => {
      if (type === this.heldType) this.#heldEvents = [...(this.#heldEvents ?? []), () => listener(event)];
      else listener(event);
    });
  }

  releaseEvents() {
    this.heldType = undefined;
    for (const dispatch of this.#heldEvents?.splice(0) ?? []) dispatch();
  }

  receiveMove() {
    const data = encoders.ServerEnvelope.encode({
      messages: [{ body: { $case: "move", value: { redirectUrl: "", isOptional: false } } }],
    }).finish();
    this.#onMessage?.({ data });
  }

  send(data: Uint8Array<ArrayBuffer>) {
    this.#socket.send(data);
  }

  close() {
    this.isClosed = true;
    this.#socket.close();
  }
}

const getNode = shareNode();

/** Opens a live device whose later sockets hold back the events of heldType. */
async function openControlledDevice(heldType?: "open" | "message") {
  const sockets: ControlledSocket[] = [];
  const createControlledSocket = (url: string, subprotocol: string) => {
    const socket = new ControlledSocket(url, subprotocol, sockets.length > 0 ? heldType : undefined);
    sockets.push(socket);
    return socket;
  };
  const store = await openDevice(createStoreId(), undefined, {
    server: { urls: [getNode().url], createSocket: createControlledSocket },
  });
  await store.waitUntilSynced();
  // On a busy machine, the first attempt may have had a second beside it.
  sockets.length = 1;
  return { store, sockets, first: sockets[0] as ControlledSocket };
}

test("a dead connection is replaced without an error", async () => {
  const { store, first } = await openControlledDevice();
  first.heldType = "message";
  await store.commitAll(createNotes(1));
  await store.waitUntilSynced();
  expect([first.isClosed, store.getStatus().lastError]).toEqual([true, undefined]);
});

test("a stalled connection stays in use", async () => {
  const { store, sockets, first } = await openControlledDevice("open");
  first.heldType = "message";
  await store.commitAll(createNotes(1));
  await expect.poll(() => sockets.length).toBeGreaterThan(1);
  first.releaseEvents();
  await store.waitUntilSynced();
  expect(sockets.map((socket) => socket.isClosed)).toEqual(sockets.map((socket) => socket !== first));
});

test("the first connection works during a move, and the second skips its events", async () => {
  const { store, sockets, first } = await openControlledDevice("message");
  first.receiveMove();
  await expect.poll(() => sockets[1]?.heldCount).toBeGreaterThan(0);
  await store.commitAll(createNotes(3));
  await store.waitUntilSynced();
  sockets[1]?.releaseEvents();
  await expect.poll(() => first.isClosed).toBe(true);
  await store.commitAll(createNotes(2));
  await store.waitUntilSynced();
  expect([sockets[1]?.isClosed, store.getStatus().headSeq]).toEqual([false, 5]);
});
