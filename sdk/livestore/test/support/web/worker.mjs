// The leader thread, which runs in a worker of the oldest tab.
import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "../../../src/index.ts";
import { schema } from "../schema.ts";

makeWorker({ schema, sync: { backend: (store) => makeLinealSync({ urls: [store.payload.url] })(store) } });
