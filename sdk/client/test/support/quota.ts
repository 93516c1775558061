// Tabs of an origin with a small storage quota.
import { rmSync } from "node:fs";
import { onTestFinished } from "vitest";
import type { TestPage } from "./browser.js";
import { servePage } from "./browser.js";
import { type BrowserFixture, openDebugSession, openPage, PAGE_PATH } from "./browser-fixture.js";
import { launchFirefox } from "./firefox.js";
import { createTemporaryDirectory } from "./server.js";

const QUOTA_SIZE = 8 << 20;

/** Returns the function that opens a tab. WebKit has no setting for the quota. */
export async function limitQuota(
  { browserName, loadPage }: BrowserFixture,
  entryPath = PAGE_PATH,
  quotaSize = QUOTA_SIZE,
): Promise<() => Promise<TestPage>> {
  // Chromium caches the free space of an origin that has written, so each test has its own.
  const site = await servePage(entryPath);
  onTestFinished(site.close);
  if (browserName === "chromium") {
    const session = await openDebugSession(await loadPage(site.url));
    await session.send("Storage.overrideQuotaForOrigin", { origin: site.url, quotaSize });
    return () => loadPage(site.url);
  }
  const directory = createTemporaryDirectory();
  const browser = await launchFirefox(directory, { "dom.quotaManager.temporaryStorage.fixedLimit": quotaSize >> 10 });
  onTestFinished(async () => {
    await browser.close();
    rmSync(directory, { recursive: true, force: true, maxRetries: 5 });
  });
  return () => openPage(browser, site.url);
}

/** Runs in a page. It recreates a database with the object stores of format version 2. */
export async function downgradeDatabase(name: string): Promise<void> {
  const getResult = <Result>(request: IDBRequest<Result>) =>
    new Promise<Result>((resolve) => (request.onsuccess = () => resolve(request.result)));
  const logNames = ["device", "pending", "view", "confirmed", "outcomes", "drops"];
  const current = await getResult(indexedDB.open(name));
  const logs = await Promise.all(logNames.map((log) => getResult(current.transaction(log).objectStore(log).getAll())));
  current.close();
  await getResult(indexedDB.deleteDatabase(name));
  const request = indexedDB.open(name, 2);
  request.onupgradeneeded = () => {
    request.result.createObjectStore("terms");
    for (const [index, logName] of logNames.entries()) {
      const store = request.result.createObjectStore(logName, { keyPath: "key", autoIncrement: true });
      for (const row of logs[index] ?? []) store.add(row);
    }
  };
  (await getResult(request)).close();
}

/** Runs in a page. It fills the rest of the quota with rows of the object store "padding", which a new database gets. */
export async function addPadding(name: string): Promise<void> {
  const request = indexedDB.open(name);
  request.onupgradeneeded = () => request.result.createObjectStore("padding");
  await new Promise((resolve) => (request.onsuccess = resolve));
  const database = request.result;
  for (let [size, key] = [60_000, 0]; size > 100; key++) {
    const transaction = database.transaction("padding", "readwrite");
    const isStored = await new Promise((resolve) => {
      transaction.oncomplete = transaction.onabort = ({ type }) => resolve(type === "complete");
      transaction.objectStore("padding").add(crypto.getRandomValues(new Uint8Array(size)), key);
    }).catch(() => false);
    if (!isStored) size >>= 1;
  }
  database.close();
}

/** Runs in a page. */
export function deleteDatabase(name: string): Promise<void> {
  return new Promise((resolve) => (indexedDB.deleteDatabase(name).onsuccess = () => resolve()));
}
