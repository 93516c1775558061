// Operations on a tab that runs page.tsx.
import type { TestPage } from "./browser.js";

export function getState(page: TestPage) {
  return page.evaluate(() => {
    const { seq, pendingCount, isOwner, lastError } = tab.store.getStatus();
    const eventCount = tab.store.query((view) => view.get("count") ?? 0);
    return { seq, pendingCount, isOwner, eventCount, error: lastError?.message ?? "" };
  });
}

export function syncStore(page: TestPage): Promise<void> {
  return page.evaluate(() => {
    tab.store.goOnline();
    return tab.store.waitUntilSynced();
  });
}

/** Makes page behave as at a full quota, until the returned function is called. */
export async function refuseAdditions(page: TestPage): Promise<() => Promise<unknown>> {
  await page.evaluate(() => {
    const { add, put } = IDBObjectStore.prototype;
    const refuseAddition = () => {
      throw new DOMException("", "QuotaExceededError");
    };
    Object.assign(IDBObjectStore.prototype, { add: refuseAddition, put: refuseAddition });
    addEventListener("free", () => Object.assign(IDBObjectStore.prototype, { add, put }));
  });
  return () => page.evaluate(() => dispatchEvent(new Event("free")));
}

/** Returns the outcomes of the receipts of page. */
export function waitForOutcomes(page: TestPage): Promise<string[]> {
  return page.evaluate(async () => {
    const outcomes = await Promise.all(tab.receipts.map((receipt) => receipt.wait()));
    return outcomes.map(({ kind, event, reason }) => `${kind} ${reason || event.seq}`);
  });
}

/** Runs in a page. */
export async function countRows([name, logName]: readonly [string, string]): Promise<number> {
  const request = indexedDB.open(name);
  await new Promise((resolve) => (request.onsuccess = resolve));
  const count = request.result.transaction(logName).objectStore(logName).count();
  await new Promise((resolve) => (count.onsuccess = resolve));
  request.result.close();
  return count.result;
}
