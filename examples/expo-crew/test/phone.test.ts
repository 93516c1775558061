// The SDK under the JavaScript of React Native and Expo, against real nodes. phone/phone.ts describes the engine.
import { readdirSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { ClientEnvelope } from "../../../sdk/client/src/generated/lineal/v1/sync_pb";
import { openDevice, shareNode, startOwnNode, startProxy } from "../../../sdk/client/test/support/fixture";
import {
  createStoreId,
  createTemporaryDirectory,
  mintToken,
  REPOSITORY_DIRECTORY,
} from "../../../sdk/client/test/support/server";
import { publishSnapshot } from "../../../sdk/client/test/support/snapshots";
import { buildPhoneBundle, Phone, type PhoneOptions, runProgram } from "./phone/phone";

const getNode = shareNode();
beforeAll(buildPhoneBundle);

function createDirectory(): string {
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  return directory;
}

function startPhone(options: Partial<PhoneOptions> = {}): Phone {
  const phone = new Phone({ ...options, directory: options.directory ?? createDirectory() });
  onTestFinished(() => {
    phone.kill();
    expect(phone.errors).toEqual([]);
  });
  return phone;
}

const seedKeys = (storeId: string, eventCount: number, keyCount = Infinity) =>
  getNode().seed(storeId, eventCount, (index) => `{"key":"é😀${index % keyCount}","text":"${crypto.randomUUID()}"}`);

test("Metro bundles the example app, and hermesc compiles it", async () => {
  const directory = createDirectory();
  await runProgram("expo", "export", "--platform=android", `--output-dir=${directory}`);
  const { bundle } = JSON.parse(readFileSync(join(directory, "metadata.json"), "utf8")).fileMetadata.android;
  expect(bundle).toMatch(/\.hbc$/);
  expect(readFileSync(join(directory, bundle)).includes("lineal.v1")).toBe(true);
});

test("the scenarios of the sync protocol pass", async () => {
  const [phone, directory] = [startPhone(), join(REPOSITORY_DIRECTORY, "spec/scenarios")];
  for (const name of readdirSync(directory).filter((fileName) => fileName.endsWith(".txt"))) {
    const text = readFileSync(join(directory, name), "utf8").replaceAll("\r\n", "\n");
    for (const { lineNumber, actual, expected } of await phone.run("runScenario", text))
      expect(actual, `${name}:${lineNumber}`).toEqual(expected);
  }
});

test("a phone leaves the whole store for topics, and keeps them", async () => {
  const [storeId, phone, { url }] = [createStoreId(), startPhone(), getNode()];
  const dispatcher = await openDevice(storeId, url);
  const keys = ["a", "b", "é😀"];
  await dispatcher.commitAll(
    keys.map((key) => ({ type: "set", data: { key }, conflictKeys: [], topics: [key] }) as never),
  );
  await dispatcher.waitUntilSynced();
  await phone.run("open", { storeId, url });
  await phone.run("waitUntilSynced");
  await phone.run("switchTopics", ["a"]);
  await phone.run("switchTopics", ["a", { prefix: "é" }]);
  await phone.run("close");
  await phone.run("open", { storeId, url, startOffline: true });
  expect((await phone.run("scan")).map(([key]) => key)).toEqual(["a", "é😀"]);
});

describe.each(["current", "legacy"])("with the %s AbortController", (kind) => {
  async function startConfiguredPhone(options?: Partial<PhoneOptions>): Promise<Phone> {
    const phone = startPhone(options);
    if (kind === "legacy") await phone.run("useLegacyAbortController");
    return phone;
  }

  test("offline commits survive a kill, and are rebased", async () => {
    const [storeId, directory, { url }] = [createStoreId(), createDirectory(), getNode()];
    const first = await startConfiguredPhone({ directory });
    await first.run("open", { storeId, url, startOffline: true });
    for (const key of ["é😀0", "own"]) await first.run("commit", { key });
    await expect(first.run("waitUntilSynced", 1)).rejects.toMatchObject({ name: "AbortError" });
    first.kill();
    await seedKeys(storeId, 2);

    const second = await startConfiguredPhone({ directory });
    await second.run("open", { storeId, url });
    await expect(second.run("open", { storeId, url })).rejects.toMatchObject({ code: "locked" });
    await second.run("waitUntilSynced");
    expect(await second.run("commitAndWait", { key: "own" })).toEqual({ kind: "dropped", reason: "exists" });
    const entries = await second.run("scan");
    expect(entries.map(([key, value]) => [key, "text" in (value as object)])).toEqual([
      ["own", false],
      ["é😀0", true],
      ["é😀1", true],
    ]);
    await second.run("close");
    await expect(second.run("waitUntilSynced")).rejects.toMatchObject({ code: "closed" });
    await second.run("open", { storeId, url, startOffline: true });
    expect(await second.run("scan")).toEqual(entries);
  });

  test("a rejected token is replaced", async () => {
    const secret = "0123456789abcdef0123456789abcdef";
    const [phone, { url }] = [await startConfiguredPhone(), await startOwnNode(`--jwt-secret=${secret}`)];
    const tokens = ["expired", mintToken(secret, "--right=write", "--all-stores", "--all-clients")];
    await phone.run("open", { storeId: "store", url, tokens });
    expect(await phone.run("commitAndWait", { key: "job" })).toMatchObject({ kind: "confirmed" });
    expect((await phone.run("getCounts")).getToken).toBe(2);
  });

  test("a rebuild starts from a snapshot", async () => {
    const [storeId, phone, { url }] = [createStoreId(), await startConfiguredPhone(), getNode()];
    const eventCount = 20_000;
    const reduce = (transaction: { set(key: string, value: unknown): void }, { data }: { data: { key: string } }) =>
      transaction.set(data.key, data);
    await seedKeys(storeId, eventCount, 2000);
    await phone.run("open", { storeId, url });
    await phone.run("waitUntilSynced");
    await phone.run("close");
    // Unlike a catch-up, a rebuild reads no event while it looks for a snapshot.
    await publishSnapshot(url, storeId, { reduce: reduce as never, reducerVersion: 2 });
    await phone.run("open", { storeId, url, reducerVersion: 2, isViewShared: true });
    await phone.run("waitUntilSynced");
    expect(await phone.run("getCounts")).toMatchObject({ reduce: eventCount });
    const device = await openDevice(storeId, url, { reduce: reduce as never });
    await device.waitUntilSynced();
    expect(await phone.run("scan")).toEqual(device.query((view) => view.scan("")));
  });

  test("a reader streams live events over HTTP", async () => {
    const [storeId, phone] = [createStoreId(), await startConfiguredPhone()];
    await seedKeys(storeId, 1);
    const reading = phone.run("readStream", storeId, getNode().url, 3);
    await seedKeys(storeId, 2);
    expect((await reading).map((text) => JSON.parse(text).key)).toEqual(["é😀0", "é😀0", "é😀1"]);
  });
});

test("a missing requirement fails the open, and is named", async () => {
  const [phone, options] = [startPhone(), { storeId: "store", url: getNode().url }];
  const expectMissing = (opening: Promise<unknown>, name: string) =>
    expect(opening).rejects.toMatchObject({ code: "unsupported", message: expect.stringContaining(name) });
  await expectMissing(phone.run("open", { ...options, isMainEntryPoint: true }), "crypto.getRandomValues");
  await expectMissing(phone.run("open", { ...options, isMainEntryPoint: true, isViewShared: true }), "crypto.subtle");
  await phone.run("deleteGlobal", "ReadableStream");
  await expectMissing(phone.run("open", options), "ReadableStream");
});

test("sync needs no timer, and the change to the background stores the view", async () => {
  const [storeId, directory, { url }] = [createStoreId(), createDirectory(), getNode()];
  const phone = startPhone({ directory });
  await seedKeys(storeId, 5000);
  phone.native.setTimersPaused(true);
  await phone.run("open", { storeId, url });
  await phone.run("waitUntilSynced");
  await seedKeys(storeId, 1);
  await phone.run("waitUntilSynced");
  phone.setAppState("background");
  await expect.poll(() => phone.native.readLastViewRow()).toContain((await phone.run("getStatus")).cursor);
});

test("the contact interval follows the app's state", async () => {
  const phone = startPhone({ appState: "background" });
  const getIntervalMs = () =>
    phone.native.sentEnvelopes
      .flatMap((bytes) => ClientEnvelope.decode(bytes).messages)
      .flatMap(({ body }) => {
        if (body?.$case === "hello") return body.value.contactIntervalMs;
        return body?.$case === "contactInterval" ? body.value.intervalMs : [];
      })
      .at(-1);
  await phone.run("open", { storeId: createStoreId(), url: getNode().url, contactIntervalMs: 2000 });
  await expect.poll(getIntervalMs).toBe(60_000);
  phone.setAppState("active");
  await expect.poll(getIntervalMs).toBe(2000);
  phone.setAppState("background");
  await expect.poll(getIntervalMs).toBe(60_000);
});

test.for(["network", "foreground"])("a change of the %s ends the backoff", async (change) => {
  const [storeId, phone, proxy] = [createStoreId(), startPhone(), await startProxy(getNode().url)];
  await phone.run("open", { storeId, url: proxy.url });
  await phone.run("waitUntilSynced");
  phone.native.setTimersPaused(true);
  phone.native.isNetworkDown = true;
  proxy.heal();
  await expect.poll(async () => (await phone.run("getStatus")).lastError).toBeDefined();
  phone.native.isNetworkDown = false;
  if (change === "network") phone.setNetwork("CELLULAR");
  else phone.setAppState("active");
  expect(await phone.run("commitAndWait", { key: "job" })).toMatchObject({ kind: "confirmed" });
});

test("a background sync ends at its timeout, and a later one stores the view", async () => {
  const [storeId, directory, proxy] = [createStoreId(), createDirectory(), await startProxy(getNode().url)];
  const phone = startPhone({ directory, appState: "background" });
  await seedKeys(storeId, 100);
  proxy.discardsDownstream = true;
  await phone.run("open", { storeId, url: proxy.url });
  await phone.run("commit", { key: "own" });
  expect(await phone.run("syncInBackground", 300)).toMatchObject({ isSynced: false, status: { pendingCount: 1 } });
  proxy.heal();
  expect(await phone.run("syncInBackground", 100_000)).toMatchObject({ isSynced: true });
  phone.kill();
  const restarted = startPhone({ directory });
  await restarted.run("open", { storeId, url: proxy.url, startOffline: true });
  expect(await restarted.run("syncInBackground")).toMatchObject({
    isSynced: false,
    status: { state: "offline", seq: 101, pendingCount: 0 },
  });
});

test("the example's background task uploads a commit", async () => {
  const [phone, { url }] = [startPhone({ appState: "background" }), await startOwnNode()];
  await phone.run("openExample", url);
  await phone.run("commit", { id: "1", title: "Repair the boiler", createdAt: 0 }, "job_created");
  const success = 1;
  expect(await phone.runBackgroundTask("sync")).toBe(success);
  expect((await phone.run("scanConfirmed")).entries).toMatchObject([["job/1", { title: "Repair the boiler" }]]);
});
