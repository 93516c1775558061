// The functions that tabs.test.ts calls in a tab.
import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import sharedWorkerUrl from "@livestore/adapter-web/shared-worker?sharedworker&url";
import { createStorePromise } from "@livestore/livestore";
import { Effect } from "@livestore/utils/effect";
import { guardAdapter } from "../../../src/index.ts";
import { addNoteType, events, positions, schema } from "../schema.ts";
import worker from "./worker.mjs?worker";

let store;

globalThis.tab = {
  async openStore(
    storeId,
    url,
    {
      disableFastPath,
      awaitSharedWorkerTermination,
      rejectsPushes = false,
      delaysPull,
      delaysSessionLock,
      isGuarded = true,
      sessionId,
      abortDelayMs,
      addedType,
      sharedWorkerQuery,
    },
  ) {
    if (addedType) addNoteType(addedType);
    const experimental = { disableFastPath, awaitSharedWorkerTermination };
    const controller = new AbortController();
    controller.signal.onabort = () => tab.onAbort?.();
    tab.abortSignal = () => controller.abort();
    const createWorker = (options) => {
      if (abortDelayMs !== undefined) setTimeout(() => controller.abort(), abortDelayMs);
      return new worker(options);
    };
    const persisted = makePersistedAdapter({
      storage: { type: "opfs" },
      worker: createWorker,
      sharedWorker: sharedWorkerQuery
        ? (options) => new SharedWorker(`${sharedWorkerUrl}?${sharedWorkerQuery}`, { ...options, type: "module" })
        : sharedWorker,
      sessionId,
      experimental,
    });
    const delayIf = (isDelayed, adapter) => (options) =>
      Effect.tap(
        adapter(options),
        () => isDelayed && new Promise((resolve) => Object.assign(tab, { startPull: resolve })),
      );
    const adapter = delayIf(delaysPull, isGuarded ? guardAdapter(delayIf(delaysSessionLock, persisted)) : persisted);
    store = await createStorePromise({
      schema,
      adapter,
      storeId,
      syncPayload: { url, rejectsPushes },
      signal: controller.signal,
    });
    // Like a push, this request would block the shared worker if it waited for a closed leader.
    setInterval(() => Effect.runFork(store.networkStatus.get), 5);
  },
  async commitNotes(texts) {
    for (const [index, text] of texts.entries()) {
      await new Promise((resolve) => setTimeout(resolve, Math.random() * 40));
      if (index % 7 === 0) store.commit(events.draftChanged({}));
      store.commit(events.noteAdded({ text }));
    }
  },
  commitImmediately(texts) {
    for (const text of texts) store.commit(events.noteAdded({ text }));
  },
  shutDownAfter(texts) {
    tab.commitImmediately(texts);
    return store.shutdownPromise();
  },
  async readEvents(eventCount, options) {
    tab.streamedTexts = [];
    for await (const { args } of store.events(options)) if (tab.streamedTexts.push(args.text) === eventCount) break;
    return tab.streamedTexts;
  },
  getSessionId: () => store.sessionId,
  getHead: () => store.syncStatus().upstreamHead,
  getPendingCount: () => store.syncStatus().pendingCount,
  listNotes: () => store.query(positions.orderBy("position", "asc")).map(({ text }) => text),
};
