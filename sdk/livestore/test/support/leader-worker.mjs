// The leader thread of a device. Node.js runs it without vitest, so it loads the built provider.
import { getWorkerArgs, makeWorker } from "@livestore/adapter-node/worker";
import { LogLevel } from "@livestore/utils/effect";
import { makeLinealSync } from "../../dist/index.js";
import { schema } from "./schema.ts";

const backend = makeLinealSync({ urls: getWorkerArgs().extraArgs });
makeWorker({ schema, logLevel: LogLevel.Warning, sync: { backend } });
