// One store at a time has a directory of the Node adapter, and every end of that store releases it.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { makeAdapter, makeWorkerAdapter } from "@livestore/adapter-node";
import type { Adapter } from "@livestore/common";
import { createStorePromise } from "@livestore/livestore";
import { Effect, FileSystem, LogLevel, Stream } from "@livestore/utils/effect";
import { PlatformNode } from "@livestore/utils/node";
import { afterAll, describe, expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory } from "../../client/test/support/server.js";
import { guardAdapter, makeLinealSync } from "../src/index.js";
import { createStoreId, openDevice, waitForShutdown } from "./support/device.js";
import { events, notes, schema } from "./support/schema.js";

const LOCKED_MESSAGE = "another store has the directory";

/** fetch refuses this port, so the store is offline. */
const urls = ["http://127.0.0.1:1"];
const workerUrl = new URL("support/leader-worker.mjs", import.meta.url);
const storage = { type: "fs", baseDirectory: createTemporaryDirectory() } as const;
afterAll(() => rmSync(storage.baseDirectory, { recursive: true, force: true }));

async function openInOtherProcess(storeId: string) {
  const script = `
    import { makeAdapter } from "@livestore/adapter-node";
    import { createStorePromise } from "@livestore/livestore";
    import { makeLinealSync } from "../dist/index.js";
    import { schema } from "./support/schema.ts";
    const { storage, storeId, urls } = JSON.parse(process.argv[1]);
    const adapter = makeAdapter({ storage, sync: { backend: makeLinealSync({ urls }) } });
    await createStorePromise({ schema, adapter, storeId });
    process.send("opened");`;
  const parameters = ["--input-type=module", "--eval", script, JSON.stringify({ storage, storeId, urls })];
  const child = spawn(process.execPath, parameters, {
    cwd: new URL(".", import.meta.url),
    stdio: ["ignore", "ignore", "ignore", "ipc"],
  });
  onTestFinished(() => void child.kill("SIGKILL"));
  await once(child, "message");
  return child;
}

describe.each([false, true])("usesWorker=%s", (usesWorker) => {
  function createOptions(resetPersistence = false) {
    const adapter = usesWorker
      ? guardAdapter(makeWorkerAdapter({ storage, resetPersistence, workerUrl, workerExtraArgs: urls }))
      : makeAdapter({ storage, resetPersistence, sync: { backend: makeLinealSync({ urls }) } });
    return { schema, adapter, storeId: createStoreId(), logLevel: LogLevel.None };
  }

  async function readNotes(options: ReturnType<typeof createOptions>): Promise<string[]> {
    const store = await createStorePromise(options);
    const texts = store.query(notes).map(({ text }) => text);
    await store.shutdownPromise();
    return texts;
  }

  test("a second opening fails, and the first store keeps its commits and its lock", async () => {
    const options = createOptions();
    const store = await createStorePromise(options);
    for (const text of ["a", "b"]) {
      await expect(readNotes(options)).rejects.toThrow(LOCKED_MESSAGE);
      store.commit(events.noteAdded({ text }));
    }
    await store.shutdownPromise();
    expect(await readNotes(options)).toEqual(["a", "b"]);
  });

  test("another process has the directory until it is killed", async () => {
    const options = createOptions();
    const child = await openInOtherProcess(options.storeId);
    await expect(readNotes(options)).rejects.toThrow(LOCKED_MESSAGE);
    child.kill("SIGKILL");
    await once(child, "exit");
    expect(await readNotes(options)).toEqual([]);
  });

  test("an opening whose boot function throws releases the directory", async () => {
    const options = createOptions();
    const boot = () => {
      throw new Error("boot failure");
    };
    await expect(createStorePromise({ ...options, boot })).rejects.toThrow();
    expect(await readNotes(options)).toEqual([]);
  });

  test("an opening that is aborted at any time releases the directory", async () => {
    const options = createOptions();
    for (let delayMs = 1, hasOpened = false; !hasOpened; delayMs *= usesWorker ? 8 : 1.3) {
      const signal = AbortSignal.timeout(Math.round(delayMs));
      const opening = createStorePromise({ ...options, signal });
      opening.then(
        () => (hasOpened ||= !signal.aborted),
        () => {},
      );
      await once(signal, "abort");
      expect(await readNotes(options)).toEqual([]);
    }
  });

  test("a shutdown that exceeds LiveStore's timeout releases the directory", async () => {
    const options = createOptions();
    const canClose = Effect.unsafeMakeLatch();
    const adapter: Adapter = (args) =>
      Effect.tap(
        options.adapter(args),
        Effect.addFinalizer(() => canClose.await),
      );
    await (await createStorePromise({ ...options, adapter })).shutdownPromise();
    canClose.unsafeOpen();
    expect(await readNotes(options)).toEqual([]);
  });

  test("a shutdown ends the app's streams and releases the directory", async () => {
    const options = createOptions();
    const store = await createStorePromise(options);
    const nextEvent = store.events()[Symbol.asyncIterator]().next();
    // This consumer never pulls again.
    await new Promise<void>((resolve) => {
      const blockConsumer = () =>
        Effect.zipRight(
          Effect.sync(resolve),
          Effect.async(() => {}),
        );
      Effect.runFork(Stream.runForEach(store.networkStatus.changes, blockConsumer));
    });
    await store.shutdownPromise();
    expect(await readNotes(options)).toEqual([]);
    if (usesWorker) expect((await nextEvent).done).toBe(true);
  });

  test("a reset replaces an open store of its process", async () => {
    const options = createOptions(true);
    const store = await createStorePromise(options);
    store.commit(events.noteAdded({ text: "a" }));
    expect(await readNotes(options)).toEqual([]);
    await waitForShutdown(store);
  });
});

test("a worker that fails during a push releases the directory", async () => {
  const [storeId, options] = [createStoreId(), { urls, directory: storage.baseDirectory, usesWorker: true }];
  // Only the leader's materializer gets the invalid value.
  const wrapAdapter =
    (adapter: Adapter): Adapter =>
    (args) =>
      Effect.map(adapter(args), (session) => {
        const { leaderThread } = session;
        const push: typeof leaderThread.events.push = (batch) =>
          leaderThread.events.push(batch.map((event) => ({ ...event, args: { base64: "!" } })));
        return { ...session, leaderThread: { ...leaderThread, events: { ...leaderThread.events, push } } };
      });
  const { store } = await openDevice(storeId, "a", { ...options, wrapAdapter });
  store.commit(events.fileAdded({ base64: "" }));
  await waitForShutdown(store);
  expect((await openDevice(storeId, "a", options)).listNotes()).toEqual([]);
});

test("the app's own FileSystem takes no lock", async () => {
  const directory = join(storage.baseDirectory, "app");
  await Effect.flatMap(FileSystem.FileSystem, (service) => service.makeDirectory(directory)).pipe(
    Effect.provide(PlatformNode.NodeFileSystem.layer),
    Effect.runPromise,
  );
  expect(readdirSync(directory)).toEqual([]);
});
