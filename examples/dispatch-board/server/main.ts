// Creates a store with sample jobs and serves the page on loopback. Devices sync with the nodes directly.
//
//   node dist/server.js --port 7500 --node-url http://127.0.0.1:7400 [--node-url ...] [--check]
//                       [--depot [--job-count 200000] [--event-rate 2000]]
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { parseArgs } from "node:util";
import { memoryStorage, openStore } from "@lineal/client";
import type { BoardConfig } from "../src/config.js";
import { createEvent, type Events, rebase, reduce, type Values } from "../src/jobs.js";
import { Depot } from "./depot.js";

const SEED_TIMEOUT_MS = 60_000;
const SAMPLE_TITLES = ["Repair the boiler", "Replace a meter", "Inspect the lift", "Splice a fibre cable"];

interface Resource {
  contentType: string;
  body: string;
}

async function createSampleJobs({ storeId, nodeUrls }: BoardConfig): Promise<void> {
  const server = { urls: nodeUrls };
  const store = await openStore<Events, Values>({ storeId, storage: memoryStorage(), server, reduce, rebase });
  try {
    await store.commitAll(
      SAMPLE_TITLES.map((title, index) =>
        createEvent({ type: "job_created", data: { jobId: `${index + 1}`, by: "Dispatch", title, createdAt: index } }),
      ),
    );
    await store.waitUntilSynced({ signal: AbortSignal.timeout(SEED_TIMEOUT_MS) });
  } catch (error) {
    throw new Error(`create the sample jobs on ${nodeUrls.join(", ")}: ${store.getStatus().lastError ?? error}`);
  } finally {
    await store.close();
  }
}

async function loadResources(config: BoardConfig): Promise<Map<string, Resource>> {
  const loadFile = async (name: string, contentType: string) => ({
    contentType,
    body: await readFile(new URL(`page/${name}`, import.meta.url), "utf8"),
  });
  return new Map([
    ["/", await loadFile("index.html", "text/html")],
    ["/main.js", await loadFile("main.js", "text/javascript")],
    ["/service-worker.js", await loadFile("service-worker.js", "text/javascript")],
    ["/style.css", await loadFile("style.css", "text/css")],
    ["/icon.svg", await loadFile("icon.svg", "image/svg+xml")],
    ["/config.json", { contentType: "application/json", body: JSON.stringify(config) }],
  ]);
}

async function checkResources(url: string, resources: Map<string, Resource>): Promise<void> {
  for (const [path, { body }] of resources) {
    const response = await fetch(url + path);
    if ((await response.text()) !== body)
      throw new Error(`GET ${url}${path}: unexpected body, status ${response.status}`);
  }
}

async function serveBoard(): Promise<void> {
  const { values } = parseArgs({
    options: {
      port: { type: "string", default: "7500" },
      "node-url": { type: "string", multiple: true, default: ["http://127.0.0.1:7400"] },
      depot: { type: "boolean", default: false },
      "job-count": { type: "string", default: "200000" },
      "event-rate": { type: "string", default: "2000" },
      check: { type: "boolean", default: false },
    },
  });
  const [jobCount, eventRate] = [Number(values["job-count"]), Number(values["event-rate"])];
  if (![jobCount, eventRate].every((value) => Number.isInteger(value) && value >= 0))
    throw new Error("--job-count and --event-rate must be non-negative integers");
  const technicians = values.depot ? ["Dispatcher"] : ["Alice", "Bob"];
  // A browser still has the databases of earlier runs, whose history a new cluster does not share.
  const config = { storeId: `dispatch-${Date.now()}`, nodeUrls: values["node-url"], technicians };
  const resources = await loadResources(config);
  const server = createServer((request, response) => {
    const resource = resources.get(request.url?.split("?")[0] ?? "");
    response.writeHead(resource ? 200 : 404, {
      "Content-Type": `${resource?.contentType ?? "text/plain"}; charset=utf-8`,
      "Content-Security-Policy": "default-src 'self'; connect-src *",
      "Cache-Control": "no-store",
    });
    response.end(resource?.body ?? "Not found\n");
  });
  await once(server.listen(Number(values.port), "127.0.0.1"), "listening");
  const depot = values.depot ? await Depot.create(config, jobCount) : undefined;
  if (!depot) await createSampleJobs(config);

  const url = `http://127.0.0.1:${values.port}`;
  if (values.check) {
    await checkResources(url, resources);
    server.close().closeAllConnections();
    await depot?.store.close();
    console.log(`The dispatch board was served at ${url}. Run make demo in a terminal to keep it open.`);
  } else {
    console.log(`The dispatch board is at ${url} (store ${config.storeId}). Press Ctrl-C to stop.`);
    await depot?.commitChanges(eventRate);
  }
}

await serveBoard().catch((error: Error) => {
  console.error(`error: ${error.message}`);
  process.exit(1);
});
