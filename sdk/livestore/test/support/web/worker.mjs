// The leader thread, which runs in a worker of the oldest tab.
import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "../../../src/index.ts";
import { schema } from "../schema.ts";

function createBackend(store) {
  const { url, rejectsPushes } = store.payload;
  const rejectPush = (input, options) =>
    options?.method === "POST" ? Promise.reject(new TypeError("offline")) : fetch(input, options);
  return makeLinealSync({ urls: [url], ...(rejectsPushes && { fetch: rejectPush }) })(store);
}

makeWorker({ schema, sync: { backend: createBackend } });
