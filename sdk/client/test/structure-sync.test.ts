import { expect, test } from "vitest";
import WebSocket from "ws";
import type { Socket } from "../src/api.js";
import { ClientEnvelope, ServerEnvelope } from "../src/generated/lineal/v1/sync_pb.js";
import { openDevice, readServerLog, startOwnNode } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

test.each([
  { flags: [], expectedKinds: ["upload", "frame", "block"] },
  { flags: ["--gateway-disable-structure"], expectedKinds: [] },
])("with the node's flags $flags, the structured messages are $expectedKinds", async ({ flags, expectedKinds }) => {
  const structuredKinds = new Set<string>();
  class ObservedSocket extends WebSocket {
    override send(data: Uint8Array) {
      if (ClientEnvelope.decode(data).messages.some(({ body }) => body?.$case === "structured"))
        structuredKinds.add("upload");
      super.send(data);
    }
  }
  const createSocket = (url: string, subprotocol: string) =>
    new ObservedSocket(url, subprotocol).on("message", (data: ArrayBuffer) => {
      for (const { body } of ServerEnvelope.decode(new Uint8Array(data)).messages) {
        if ((body?.$case === "frame" || body?.$case === "block") && body.value.structuredSize > 0)
          structuredKinds.add(body.$case);
      }
    }) as Socket;

  const { url } = await startOwnNode(...flags);
  const storeId = createStoreId();
  const writer = await openDevice(storeId, url, { server: { urls: [url], createSocket } });
  await writer.commitAll(
    Array.from(
      { length: 1000 },
      (_, index) => ({ type: "note", dataJson: `{"index":${index},"text":"${"é ".repeat(1000)}"}` }) as const,
    ),
  );
  await writer.waitUntilSynced();
  const reader = await openDevice(storeId, url, { server: { urls: [url], createSocket } });
  await reader.waitUntilSynced();
  expect(reader.getStatus().cursor).toBe(writer.getStatus().cursor);
  expect(await readServerLog(storeId, url)).toHaveLength(1000);
  expect(structuredKinds).toEqual(new Set(expectedKinds));
});
