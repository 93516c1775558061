import { makeWorker } from "@livestore/adapter-web/worker";
import { Effect } from "@livestore/utils/effect";
import { makeLinealSync } from "./provider/dist/index.js";
import { schema } from "./provider/test/support/schema.ts";

const BLOCK_DURATION_MS = 200;
const channel = new BroadcastChannel("leader-start");

const createBackend = (store) =>
  Effect.gen(function* () {
    channel.postMessage(null);
    // The message is delivered only once this task has ended.
    yield* Effect.sleep(5);
    // Prolongs the end of the leader's start, as a slow CPU does.
    for (const deadline = Date.now() + BLOCK_DURATION_MS; Date.now() < deadline; );
    return yield* makeLinealSync({ urls: [store.payload.url] })(store);
  });

makeWorker({ schema, sync: { backend: createBackend } });
