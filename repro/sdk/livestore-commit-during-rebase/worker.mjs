// The leader thread of a writer that uses makeWorkerAdapter.
import { getWorkerArgs, makeWorker } from "@livestore/adapter-node/worker";
import { LogLevel } from "@livestore/utils/effect";
import { schema } from "./app.mjs";

const { providerUrl, urls } = getWorkerArgs().extraArgs;
const { makeLinealSync } = await import(providerUrl);
makeWorker({ schema, logLevel: LogLevel.Warning, sync: { backend: makeLinealSync({ urls }) } });
