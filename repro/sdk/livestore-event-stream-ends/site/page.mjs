import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { guardAdapter } from "./provider/dist/index.js";
import { events, positions, schema } from "./provider/test/support/schema.ts";
import worker from "./worker.mjs?worker";

let store;
const streamedTexts = [];

globalThis.tab = {
  async openStore(url, storeId) {
    const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
    store = await createStorePromise({ schema, adapter, storeId, syncPayload: { url }, confirmUnsavedChanges: false });
  },
  commitNotes: (texts) => store.commit(...texts.map((text) => events.noteAdded({ text }))),
  async followEvents() {
    for await (const { args } of store.events()) streamedTexts.push(args.text);
    streamedTexts.push("the end of the stream");
  },
  listStreamed: () => streamedTexts.join(),
  listNotes: () => store.query(positions.orderBy("position", "asc")).map(({ text }) => text).join(),
};
