// Measures one store under many LiveStore writers: npm run bench -- --writers 50. It needs Linux and 10 cores.
import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { createReader } from "@lineal/client";
import { decodeEvent } from "../src/encoding.js";
import { DevCluster } from "../test/support/cluster.js";
import type { GeneratorConfig, GeneratorResult } from "./generator.js";

const SERVER_CORE_COUNT = 2;
const GENERATOR_COUNT = 8;
const STORE_ID = "hot";

const { values } = parseArgs({
  options: {
    writers: { type: "string", default: "10" },
    "round-trip-ms": { type: "string", default: "60" },
    rate: { type: "string", default: "2000" },
    seconds: { type: "string", default: "20" },
    runs: { type: "string", default: "3" },
    "without-turns": { type: "boolean", default: false },
  },
});
const [writerCount, durationMs] = [Number(values.writers), 1000 * Number(values.seconds)];

function listCores(): number[] {
  const [, ranges = ""] = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync("/proc/self/status", "utf8")) ?? [];
  return ranges.split(",").flatMap((range) => {
    const [first = 0, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  });
}

function readCpuSeconds(cluster: DevCluster): number {
  const ticks = cluster.nodes.flatMap(({ pid }) => readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13, 15));
  return ticks.reduce((sum, tickCount) => sum + Number(tickCount), 0) / 100;
}

/** Checks that the log has each writer's events once and in order, including all that it saw confirmed. */
async function verifyLog(urls: string[], writers: GeneratorResult["writers"]): Promise<void> {
  const counts = new Map<string, number>();
  for await (const message of createReader(STORE_ID, { urls }).stream()) {
    if (message.kind !== "confirmed") continue;
    const { clientId, args } = decodeEvent(message.event);
    assert.equal(args.index, counts.get(clientId) ?? 0, `index of event ${message.event.seq} from ${clientId}`);
    counts.set(clientId, args.index + 1);
  }
  for (const { clientId, confirmedCount } of writers) {
    assert.ok((counts.get(clientId) ?? 0) >= confirmedCount, `the log lacks confirmed events of ${clientId}`);
  }
}

async function measureRun(cluster: DevCluster, generatorCores: number[]) {
  const generators = Array.from({ length: GENERATOR_COUNT }, (_, generatorIndex) => {
    const config: GeneratorConfig = {
      storeId: STORE_ID,
      urls: cluster.urls,
      writerIndexes: [...Array(writerCount).keys()].filter((index) => index % GENERATOR_COUNT === generatorIndex),
      writerRate: Number(values.rate) / writerCount,
      roundTripMs: Number(values["round-trip-ms"]),
      durationMs,
      usesTurns: !values["without-turns"],
    };
    return fork(new URL("generator.js", import.meta.url), [JSON.stringify(config)], {
      execPath: "taskset",
      execArgv: ["-c", generatorCores.join(), process.execPath],
    });
  });
  const receiveAll = () =>
    Promise.all(
      generators.map(async (generator) => {
        const exited = once(generator, "exit").then(([code]) => assert.fail(`a generator exited with code ${code}`));
        return (await Promise.race([once(generator, "message"), exited]))[0];
      }),
    );
  try {
    await receiveAll();
    const [startCpuSeconds, startTime] = [readCpuSeconds(cluster), performance.now()];
    for (const generator of generators) generator.send("start");
    const results: GeneratorResult[] = await receiveAll();
    const serverCores = (1000 * (readCpuSeconds(cluster) - startCpuSeconds)) / (performance.now() - startTime);
    const writers = results.flatMap((result) => result.writers);
    await verifyLog(cluster.urls, writers);
    const latencies = writers.flatMap(({ latenciesMs }) => latenciesMs).sort((first, second) => first - second);
    const getPercentile = (fraction: number) => (latencies[Math.floor(fraction * latencies.length)] ?? NaN) / 1000;
    const sumResults = (key: "acceptCount" | "rejectionCount") => results.reduce((sum, result) => sum + result[key], 0);
    return {
      eventsPerSecond: (1000 * latencies.length) / durationMs,
      rejectionsPerAccept: sumResults("rejectionCount") / sumResults("acceptCount"),
      p50Seconds: getPercentile(0.5),
      p99Seconds: getPercentile(0.99),
      neverCommittedCount: writers.filter(({ latenciesMs }) => latenciesMs.length === 0).length,
      lastFirstCommitSeconds: Math.max(...writers.map(({ firstCommitMs }) => firstCommitMs ?? Infinity)) / 1000,
      serverCores,
      maxGeneratorCores: Math.max(...results.map(({ coreCount }) => coreCount)),
    };
  } finally {
    for (const generator of generators) generator.kill();
  }
}

const cores = listCores();
assert.ok(cores.length > SERVER_CORE_COUNT, `${cores.length} cores are available, expected 10`);
for (let runIndex = 0; runIndex < Number(values.runs); runIndex++) {
  const cluster = await DevCluster.start(["taskset", "-c", cores.slice(0, SERVER_CORE_COUNT).join()]);
  try {
    const result = await measureRun(cluster, cores.slice(SERVER_CORE_COUNT));
    const fields = Object.entries({ writerCount, ...result }).map(
      ([key, value]) => `${key}=${Number(value.toFixed(2))}`,
    );
    console.log(fields.join(" "));
  } finally {
    await cluster.destroy();
  }
}
