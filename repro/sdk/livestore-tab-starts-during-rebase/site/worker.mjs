import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "./provider/dist/index.js";
import { schema } from "./provider/test/support/schema.ts";

/** Keeps the leader's events pending. */
const rejectPushes = (url, options) => (options?.method === "POST" ? Promise.reject(new TypeError("offline")) : fetch(url, options));

/** Blocks the worker, like a busy CPU. The console message tells the script that it has begun. */
const blockThread = (durationMs) => {
  console.log("blocked");
  for (const deadline = Date.now() + durationMs; Date.now() < deadline; );
};

const materializeNote = schema.state.materializers.get("noteAdded");
schema.state.materializers.set("noteAdded", (note, context) => {
  if (note.text.startsWith("remote")) blockThread(80);
  return materializeNote(note, context);
});

makeWorker({ schema, sync: { backend: (store) => makeLinealSync({ urls: [store.payload.url], fetch: rejectPushes })(store) } });
