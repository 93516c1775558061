import { expect, test } from "vitest";
import WebSocket from "ws";
import type { Socket } from "../src/api.js";
import { type Block, ServerEnvelope } from "../src/generated/lineal/v1/sync_pb.js";
import { openDevice, startOwnNode } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

const COMMIT_SIZE = 250;

function listBlocks(data: ArrayBuffer): Block[] {
  const { messages } = ServerEnvelope.decode(new Uint8Array(data));
  return messages.flatMap(({ body }) => (body?.$case === "block" ? [body.value] : []));
}

/** Sends only its Hello, so that its catch-up never ends. */
class StalledSocket extends WebSocket {
  #hasSent = false;

  override send(data: Uint8Array) {
    if (!this.#hasSent) super.send(data);
    this.#hasSent = true;
  }
}

test("a device in a crowd skips the events that it has, and keeps atomic commits whole", async () => {
  const { url } = await startOwnNode();
  const storeId = createStoreId();
  const writer = await openDevice(storeId, url);
  const writeEvents = async (eventCount: number) => {
    for (let index = 0; index < eventCount; index += COMMIT_SIZE) {
      const event = { type: "note", dataJson: `{"index":${index},"text":"${"a".repeat(200)}"}` } as const;
      await writer.commitAtomic(Array.from({ length: COMMIT_SIZE }, () => event));
      await writer.waitUntilSynced();
    }
  };
  const blocks: Block[] = [];
  const shownSeqs: number[] = [];
  const createSocket = (url: string, subprotocol: string) =>
    new WebSocket(url, subprotocol).on("message", (data: ArrayBuffer) => blocks.push(...listBlocks(data))) as Socket;
  const device = await openDevice(storeId, url, {
    server: { urls: [url], createSocket },
    onConfirmed: (events) => shownSeqs.push(events.at(-1)?.seq ?? 0),
  });
  await writeEvents(6000);
  await device.waitUntilSynced();
  device.goOffline();
  await writeEvents(12_000);

  const stalledSockets = new Set<WebSocket>();
  const createStalledSocket = (url: string, subprotocol: string) => {
    const socket = new StalledSocket(url, subprotocol);
    return socket.on(
      "message",
      (data: ArrayBuffer) => listBlocks(data).length > 0 && stalledSockets.add(socket),
    ) as Socket;
  };
  for (let index = 0; index < 16; index++)
    await openDevice(storeId, url, { server: { urls: [url], createSocket: createStalledSocket } });
  await expect.poll(() => stalledSockets.size).toBeGreaterThanOrEqual(16);
  blocks.length = 0;
  device.goOnline();
  await expect.poll(() => shownSeqs.at(-1)).toBe(18_000);
  expect(device.getStatus().cursor).toBe(writer.getStatus().cursor);
  expect(shownSeqs.filter((seq) => seq % COMMIT_SIZE !== 0)).toEqual([]);
  expect(blocks[0]?.endSeq).toBeLessThan(6000);
  expect(blocks.some((block) => Number(block.endSeq) % COMMIT_SIZE !== 0)).toBe(true);
});
