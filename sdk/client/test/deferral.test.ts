import { expect, test } from "vitest";
import { openDevice, startOwnNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

test("the status reports deferred events until they commit", async () => {
  const node = await startOwnNode("--client-event-rate=100");
  const store = await openDevice(createStoreId(), node.url);
  let commitCount = 0;
  for (let isDeferred = false; !isDeferred; commitCount += 250) {
    await store.commitAll(createNotes(250, commitCount));
    for await (const status of store.changes()) {
      isDeferred = status.isDeferred;
      if (isDeferred) expect(status.lastError?.message).toContain("defers");
      if (isDeferred || status.pendingCount === 0) break;
    }
  }
  await store.waitUntilSynced();
  expect(store.getStatus()).toMatchObject({ isDeferred: false, lastError: undefined, seq: commitCount });
});
