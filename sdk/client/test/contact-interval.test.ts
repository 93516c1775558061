import { expect, test } from "vitest";
import { ContactIntervals } from "../src/store/contact-interval.js";
import { createSocket } from "../src/transport/socket-node.js";
import { openDevice, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

test("tabs share the shortest interval until the other tab falls silent", () => {
  const intervals = new ContactIntervals(30_000);
  intervals.recordOtherTab(0, 1000);
  intervals.recordOtherTab(5000, 0);
  expect([6000, 12_000, 20_000].map((now) => intervals.findShortestMs(now))).toEqual([1000, 0, 30_000]);
});

test("an interval outside the range is refused", async () => {
  await expect(openDevice(createStoreId(), undefined, { contactIntervalMs: 100 })).rejects.toThrow("500 to 60000");
  const store = await openDevice(createStoreId(), undefined);
  expect(() => store.setContactInterval(Number.NaN)).toThrow("contactIntervalMs is NaN");
});

test("a short interval brings empty envelopes", async () => {
  let emptyCount = 0;
  const createCountingSocket = (url: string, subprotocol: string) => {
    const socket = createSocket(url, subprotocol);
    socket.addEventListener("message", (event: object) => {
      if ((event as { data: ArrayBuffer }).data.byteLength === 0) emptyCount++;
    });
    return socket;
  };
  const server = { urls: [getNode().url], createSocket: createCountingSocket };
  await openDevice(createStoreId(), undefined, { server, contactIntervalMs: 500 });
  await expect.poll(() => emptyCount, { timeout: 30_000 }).toBeGreaterThan(3);
});

test("a long interval holds back events until the device asks for them", async () => {
  const storeId = createStoreId();
  const writer = await openDevice(storeId, getNode().url);
  const background = await openDevice(storeId, getNode().url);
  const commitAndMeasureLag = async () => {
    await writer.commitAll(createNotes(1));
    await writer.waitUntilSynced();
    return writer.getStatus().headSeq - background.getStatus().headSeq;
  };
  await expect.poll(() => background.getStatus().state).toBe("live");
  background.setContactInterval(60_000);
  await expect.poll(commitAndMeasureLag, { timeout: 30_000 }).toBeGreaterThan(10);
  await background.waitUntilSynced();
  expect(background.getStatus().headSeq).toBe(writer.getStatus().headSeq);
});
