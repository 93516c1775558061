import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "./provider/dist/index.js";
import { schema } from "./schema.mjs";

makeWorker({ schema, sync: { backend: (store) => makeLinealSync({ urls: [store.payload.url] })(store) } });
