import { randomBytes } from "node:crypto";
import { hashBytes } from "../../src/eventlog/cursor.js";
import { runSnapshotWorker, type SnapshotWorkerOptions } from "../../src/node.js";
import type { Events, Values } from "./jobs.js";
import type { TestNode } from "./server.js";
import { createApp } from "./versioned-app.js";

const NOTE_COUNT = 300;

/** Gives every 30th note a key whose checksum ends a part, so that a small view has about ten. */
function getNoteIndex(position: number): number {
  if (position % 30 !== 29) return position;
  let index = position * 10_000;
  while (hashBytes(Buffer.from(`note/${index}`)).low >= 1 << 24) index++;
  return index;
}

/** Appends notes of 8 KB that overwrite the first keyCount keys in turn. */
export async function seedNotes(node: TestNode, storeId: string, eventCount: number, keyCount = NOTE_COUNT) {
  for (let startIndex = 0; startIndex < eventCount; startIndex += 100) {
    await node.seed(storeId, Math.min(100, eventCount - startIndex), (offset) =>
      JSON.stringify({
        index: getNoteIndex((startIndex + offset) % keyCount),
        text: `é${randomBytes(4000).toString("hex")}`,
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
