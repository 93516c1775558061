import { expect, test } from "vitest";
import type { TestPage } from "./support/browser.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { openDevice, readServerLog, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";
import { refuseAdditions, syncStore } from "./support/tab-state.js";

const [getOldNode, getNewNode] = [shareNode("--allowed-origins=*"), shareNode("--allowed-origins=*")];
const MISMATCH = { state: "stopped", code: "history_mismatch", recoveryCount: 0 };
const TICKET = { type: "ticket", data: { number: 0 } } as const;

describeBrowsers(({ loadPage }) => {
  const commitNote = (page: TestPage) => page.evaluate((events) => tab.commitEach(events), createNotes(1));
  const getState = (page: TestPage) =>
    page.evaluate(() => {
      const { state, lastError, recoveryCount } = tab.store.getStatus();
      return { state, code: lastError?.code, recoveryCount };
    });
  const listUnresolvedIds = (page: TestPage) =>
    page.evaluate(() => tab.store.getUnresolvedEvents().map(({ event }) => event.id));
  const readIds = async (storeId: string) => (await readServerLog(storeId, getNewNode().url)).map(({ id }) => id);

  /** Returns two stopped tabs. The server has lost another device's ticket, and their note and two later tickets. */
  async function loseHistory() {
    const [storeId, owner, follower] = [createStoreId(), await loadPage(), await loadPage()];
    await (await (await openDevice(storeId, getOldNode().url)).commit(TICKET)).wait();
    await owner.evaluate((parameters) => tab.open(...parameters), [storeId, getOldNode().url] as const);
    const ids = await owner.evaluate((events) => tab.commitEach(events), [...createNotes(1), TICKET, TICKET]);
    await owner.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    for (const page of [owner, follower]) {
      await page.evaluate((parameters) => tab.open(...parameters), [storeId, getNewNode().url] as const);
      await expect.poll(() => getState(page)).toEqual(MISMATCH);
    }
    return { storeId, owner, follower, ids };
  }

  test.each(["owner", "follower", "both"])("all tabs follow a recovery and a discard by: %s", async (caller) => {
    const { storeId, owner, follower, ids } = await loseHistory();
    const [noteId, firstId, secondId] = ids as [string, string, string];
    const lateIds = await commitNote(follower);
    const callers = { owner: [owner], follower: [follower] }[caller] ?? [follower, owner];
    await Promise.all(callers.map((page) => page.evaluate(() => tab.store.recover())));
    for (const page of [owner, follower]) {
      await expect.poll(() => listUnresolvedIds(page)).toEqual([firstId, secondId]);
      await expect.poll(() => getState(page)).toEqual({ state: "live", code: undefined, recoveryCount: 1 });
    }
    expect(await follower.evaluate(() => tab.receipts[0]?.wait())).toMatchObject({ kind: "confirmed" });
    // The recovery may have changed the owner, so the cases discard in both roles.
    await callers[0]?.evaluate((id) => tab.store.discardUnresolved([id]), secondId);
    for (const page of [owner, follower]) await expect.poll(() => listUnresolvedIds(page)).toEqual([firstId]);
    await owner.evaluate(() => tab.store.close());
    const other = await (await openDevice(storeId, getNewNode().url)).commit(TICKET);
    await expect.poll(() => readIds(storeId)).toEqual([noteId, ...lateIds, other.id, firstId]);
  });

  test.each(["open", "closed"])("an outdated tab recovers nothing beside a newer tab that is %s", async (state) => {
    const { storeId, owner: older, follower: newer, ids } = await loseHistory();
    const reopenStore = (page: TestPage, reducerVersion: number) =>
      page.evaluate(
        async ([url, reducerVersion]) => {
          await tab.store.close();
          await tab.open(tab.store.storeId, url, false, { reducerVersion });
        },
        [getNewNode().url, reducerVersion] as const,
      );
    await reopenStore(newer, 2);
    await expect.poll(() => getState(older)).toMatchObject({ code: "newer_version" });
    const lateIds = [...(await commitNote(newer)), ...(await commitNote(older))];
    if (state === "closed") await newer.evaluate(() => tab.store.close());
    await expect(older.evaluate(() => tab.store.recover())).rejects.toThrow("with reducerVersion 2");
    expect(await readIds(storeId)).toEqual([]);

    const page = state === "closed" ? older : newer;
    if (state === "closed") await reopenStore(older, 1);
    await expect.poll(() => getState(page)).toEqual(MISMATCH);
    await page.evaluate(() => tab.store.recover());
    await syncStore(page);
    expect(await readIds(storeId)).toEqual([ids[0], ...lateIds]);
    expect(await listUnresolvedIds(page)).toEqual(ids.slice(1));
  });

  test("a recovery that does not fit into the quota changes nothing", async () => {
    const { storeId, owner, follower, ids } = await loseHistory();
    await follower.evaluate(() => tab.store.close());
    const freeSpace = await refuseAdditions(owner);
    await expect(owner.evaluate(() => tab.store.recover())).rejects.toThrow("quota");
    await freeSpace();
    await expect.poll(() => getState(owner)).toEqual(MISMATCH);
    await owner.evaluate(() => tab.store.recover());
    await syncStore(owner);
    expect([...(await readIds(storeId)), ...(await listUnresolvedIds(owner))]).toEqual(ids);
  });

  test("a full quota discards no own event between a mismatch and its recovery", async () => {
    const [storeId, page] = [createStoreId(), await loadPage()];
    await page.evaluate((parameters) => tab.open(...parameters), [storeId, getOldNode().url] as const);
    const ids = await page.evaluate(() => tab.commitRandomNotes(3, 300_000));
    await page.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    await page.evaluate((parameters) => tab.open(...parameters), [storeId, getNewNode().url] as const);
    await expect.poll(() => getState(page)).toEqual(MISMATCH);
    // After the failed recovery, no node repeats the mismatch.
    await page.evaluate(() => tab.store.goOffline());
    const freeSpace = await refuseAdditions(page);
    await expect(page.evaluate(() => tab.store.recover())).rejects.toThrow("quota");
    await expect(commitNote(page)).rejects.toThrow("quota");
    await freeSpace();
    await expect.poll(async () => (await getState(page)).code).toBeUndefined();
    await page.evaluate(() => tab.store.goOnline());
    await expect.poll(() => getState(page)).toEqual(MISMATCH);
    await page.evaluate(() => tab.store.recover());
    await syncStore(page);
    expect(await readIds(storeId)).toEqual(ids);
  });
});
