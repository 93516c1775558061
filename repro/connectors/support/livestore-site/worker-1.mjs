import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "./provider/dist/index.js";
import { createApp } from "./schema.mjs";

makeWorker({ schema: createApp(1).schema, sync: { backend: (store) => makeLinealSync({ urls: [store.payload.url] })(store) } });
