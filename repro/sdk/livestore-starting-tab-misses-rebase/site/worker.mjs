import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "./provider/dist/index.js";
import { schema } from "./provider/test/support/schema.ts";

/** Keeps the leader's events pending. */
const rejectPushes = (url, options) => (options?.method === "POST" ? Promise.reject(new TypeError("offline")) : fetch(url, options));

makeWorker({ schema, sync: { backend: (store) => makeLinealSync({ urls: [store.payload.url], fetch: rejectPushes })(store) } });
