import { randomBytes } from "node:crypto";
import { runSnapshotWorker, type SnapshotWorkerOptions } from "../../src/node.js";
import type { Events, Values } from "./jobs.js";
import type { TestNode } from "./server.js";
import { createApp } from "./versioned-app.js";

/** The notes of seedNotes give a view of about ten parts. */
const NOTE_COUNT = 300;

/** Appends notes of 32 KB, or 4 KB compressed, that overwrite the first keyCount keys in turn. */
export async function seedNotes(node: TestNode, storeId: string, eventCount: number, keyCount = NOTE_COUNT) {
  for (let startIndex = 0; startIndex < eventCount; startIndex += 25) {
    await node.seed(storeId, Math.min(25, eventCount - startIndex), (offset) =>
      JSON.stringify({
        index: (startIndex + offset) % keyCount,
        text: `é${randomBytes(4000).toString("hex")}`.repeat(4),
      }),
    );
  }
}

/** Runs a worker until it has published one snapshot. */
export async function publishSnapshot(
  url: string,
  storeId: string,
  options: Partial<SnapshotWorkerOptions<Events, Values>> = {},
): Promise<void> {
  const controller = new AbortController();
  await runSnapshotWorker({
    server: { urls: [url] },
    prefix: storeId,
    minEventCount: 1,
    signal: controller.signal,
    onPublished: () => controller.abort("published"),
    onError: (_, error) => controller.abort(error),
    reduce: createApp(options.reducerVersion ?? 1).reduce,
    ...options,
  });
  if (controller.signal.reason !== "published") throw controller.signal.reason;
}
