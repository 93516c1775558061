// The leader thread of a device with the app of routes.ts.
import { getWorkerArgs, makeWorker } from "@livestore/adapter-node/worker";
import { LogLevel } from "@livestore/utils/effect";
import { makeLinealSync } from "../../dist/index.js";
import { createSchema } from "./routes.ts";

const backend = makeLinealSync({ urls: getWorkerArgs().extraArgs, onError: () => {} });
makeWorker({ schema: createSchema(), logLevel: LogLevel.None, sync: { backend } });
