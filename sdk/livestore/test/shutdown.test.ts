// Commits that are still in the session's queue when the store ends.
import { rmSync } from "node:fs";
import { makeAdapter, makeWorkerAdapter } from "@livestore/adapter-node";
import { type Adapter, provideOtel, UnknownError } from "@livestore/common";
import { createStore, createStorePromise } from "@livestore/livestore";
import { Effect, Exit, LogLevel } from "@livestore/utils/effect";
import { afterAll, expect, onTestFinished, test, vi } from "vitest";
import { createTemporaryDirectory } from "../../client/test/support/server.js";
import { guardAdapter, makeLinealSync } from "../src/index.js";
import { createStoreId, createTexts, waitForShutdown } from "./support/device.js";
import { events, notes, schema } from "./support/schema.js";

/** fetch refuses this port, so the store is offline. */
const urls = ["http://127.0.0.1:1"];
const workerUrl = new URL("support/leader-worker.mjs", import.meta.url);
const storage = { type: "fs", baseDirectory: createTemporaryDirectory() } as const;
afterAll(() => rmSync(storage.baseDirectory, { recursive: true, force: true }));

function createAdapter(usesWorker: boolean): Adapter {
  return usesWorker
    ? makeWorkerAdapter({ storage, workerUrl, workerExtraArgs: urls })
    : makeAdapter({ storage, sync: { backend: makeLinealSync({ urls }) } });
}

test("a store whose leader runs in a worker does not open without guardAdapter", async () => {
  const controller = new AbortController();
  onTestFinished(() => controller.abort());
  const options = { schema, storeId: createStoreId(), logLevel: LogLevel.None, signal: controller.signal };
  const opening = createStorePromise({ ...options, adapter: createAdapter(true) });
  await expect(opening.then(() => "opened")).rejects.toThrow("wrap the adapter in guardAdapter");
});

test("the snapshot request of a session that never pulls leaves no lock in the state file", async () => {
  const options = { schema, storeId: createStoreId(), logLevel: LogLevel.None };
  const adapter: Adapter = (options) =>
    Effect.zipRight(guardAdapter(createAdapter(true))(options), new UnknownError({ cause: "stopped before the pull" }));
  const opening = createStore({ ...options, adapter }).pipe(Effect.scoped, provideOtel({}), Effect.runPromise);
  await expect(opening).rejects.toThrow("stopped before the pull");
  const store = await createStorePromise({ ...options, adapter: createAdapter(false) });
  expect(store.query(notes)).toEqual([]);
  await store.shutdownPromise();
});

test.each([
  { usesWorker: false, usesSignal: false, isGuarded: true },
  { usesWorker: true, usesSignal: false, isGuarded: true },
  { usesWorker: false, usesSignal: true, isGuarded: true },
  { usesWorker: false, usesSignal: false, isGuarded: false },
  { usesWorker: false, usesSignal: true, isGuarded: false },
])(
  "300 queued commits are stored, usesWorker=$usesWorker, usesSignal=$usesSignal, isGuarded=$isGuarded",
  async ({ usesWorker, usesSignal, isGuarded }) => {
    const inner = createAdapter(usesWorker);
    let isClosed = false;
    const recordClose = () =>
      Effect.sync(() => {
        isClosed = true;
      });
    const observed: Adapter = (options) => Effect.zipRight(Effect.addFinalizer(recordClose), inner(options));
    const adapter = isGuarded ? guardAdapter(observed) : observed;
    const options = { schema, adapter, storeId: createStoreId(), logLevel: LogLevel.None };
    const controller = new AbortController();
    const store = await createStorePromise({ ...options, signal: controller.signal });
    const expected = createTexts("a", 300);
    for (const text of expected) store.commit(events.noteAdded({ text }));
    if (usesSignal) {
      controller.abort();
      await expect.poll(() => isClosed).toBe(true);
    } else {
      await store.shutdownPromise();
    }

    const reopened = await createStorePromise(options);
    onTestFinished(() => reopened.shutdownPromise());
    expect(reopened.query(notes).map(({ text }) => text)).toEqual(expected);
  },
);

test.each([
  { usesWorker: true, usesSignal: false },
  { usesWorker: true, usesSignal: true },
  { usesWorker: false, usesSignal: true },
])(
  "a store that reopens during its shutdown has every commit, usesWorker=$usesWorker, usesSignal=$usesSignal",
  async ({ usesWorker, usesSignal }) => {
    const adapter = usesWorker ? guardAdapter(createAdapter(true)) : createAdapter(false);
    const options = { schema, adapter, storeId: createStoreId(), logLevel: LogLevel.None };
    const controller = new AbortController();
    const store = await createStorePromise({ ...options, signal: controller.signal });
    const expected = createTexts("a", 3000);
    for (const text of expected) store.commit(events.noteAdded({ text }));
    const closing = usesSignal ? controller.abort() : store.shutdownPromise();

    const reopened = await createStorePromise(options);
    onTestFinished(() => reopened.shutdownPromise());
    expect(reopened.query(notes).map(({ text }) => text)).toEqual(expected);
    await closing;
  },
);

test.each([
  { cause: "a reset", usesWorker: false },
  { cause: "a reset", usesWorker: true },
  { cause: "its signal", usesWorker: false },
  { cause: "its signal", usesWorker: true },
])("a store refuses commits after $cause has closed it, usesWorker=$usesWorker", async ({ cause, usesWorker }) => {
  const adapter = usesWorker ? guardAdapter(createAdapter(true)) : createAdapter(false);
  const options = { schema, storeId: createStoreId(), logLevel: LogLevel.None };
  const controller = new AbortController();
  const store = await createStorePromise({ ...options, adapter, signal: controller.signal });
  if (cause === "a reset") {
    const adapter = makeAdapter({ storage: { type: "in-memory" }, resetPersistence: true });
    await (await createStorePromise({ ...options, adapter })).shutdownPromise();
  } else {
    controller.abort();
  }
  await waitForShutdown(store);
});

test.each([false, true])("an abort in the task of the call starts no leader, usesWorker=%s", async (usesWorker) => {
  const adapter = vi.fn(usesWorker ? guardAdapter(createAdapter(true)) : createAdapter(false));
  const options = { schema, adapter, storeId: createStoreId(), logLevel: LogLevel.None };
  const controller = new AbortController();
  const opening = createStorePromise({ ...options, signal: controller.signal });
  controller.abort();
  await expect(opening.then((store) => store.shutdownPromise())).rejects.toThrow("aborted");
  expect(adapter).not.toHaveBeenCalled();

  // The app can still add its own listener to an aborted signal.
  const boot = () => controller.signal.addEventListener("abort", () => {});
  await (await createStorePromise({ ...options, boot })).shutdownPromise();
});

test("a signal uses an addEventListener that the app installs on EventTarget after the import", () => {
  const addEventListener = vi.spyOn(EventTarget.prototype, "addEventListener");
  onTestFinished(() => addEventListener.mockRestore());
  new AbortController().signal.addEventListener("abort", () => {});
  expect(addEventListener).toHaveBeenCalledOnce();
});

test("shutdownPromise rejects if the leader fails before it has stored the commits", async () => {
  let failLeader = () => {};
  const adapter: Adapter = (options) =>
    Effect.map(makeAdapter({ storage })(options), (session) => {
      failLeader = () => void options.shutdown(Exit.fail(new UnknownError({ cause: "leader failure" })));
      const { leaderThread } = session;
      const stalled = { ...leaderThread.events, push: () => Effect.never };
      return { ...session, leaderThread: { ...leaderThread, events: stalled } };
    });
  const storeId = createStoreId();
  const store = await createStorePromise({ schema, adapter: guardAdapter(adapter), storeId, logLevel: LogLevel.None });
  store.commit(events.noteAdded({ text: "a0" }));
  const closing = store.shutdownPromise();
  failLeader();
  await expect(closing).rejects.toThrow("commits may be lost");
});
