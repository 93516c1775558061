// The leader thread, which runs in a worker of the first tab.
import { makeLinealSync } from "@lineal/livestore";
import { makeWorker } from "@livestore/adapter-web/worker";
import { schema } from "./app.mjs";

makeWorker({ schema, sync: { backend: (store) => makeLinealSync({ urls: [store.payload.url] })(store) } });
