import { expect, test } from "vitest";
import { describeBrowsers } from "./support/browser-fixture.js";
import { readServerLog, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode("--allowed-origins=*");

describeBrowsers(({ loadPage }) => {
  test("waitUntilSynced covers another tab's commit whose notification is late", async () => {
    const [storeId, owner, follower] = [createStoreId(), await loadPage(), await loadPage()];
    for (const page of [owner, follower]) {
      await page.evaluate((parameters) => tab.open(...parameters), [storeId, getNode().url] as const);
      await page.evaluate(() => tab.store.waitUntilSynced());
    }
    await follower.evaluate(() => {
      BroadcastChannel.prototype.postMessage = () => {};
    });
    const ids = await follower.evaluate((events) => tab.commitEach(events), createNotes(1));
    await owner.evaluate(() => tab.store.waitUntilSynced());
    expect((await readServerLog(storeId, getNode().url)).map(({ id }) => id)).toEqual(ids);
  });
});
