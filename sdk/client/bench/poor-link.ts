// Measures a browser that writes to a busy store over the workloads' poor link, with a fixed schedule of outages.
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { createReader, HEAD, type Reader } from "@lineal/client";
import { REPOSITORY_DIRECTORY } from "../test/support/server.js";
import { type DeviceOptions, formatQuantiles } from "./device.js";
import { SlowLink } from "./link.js";
import { runPage } from "./plain-chromium.js";
import type { WriterOptions, WriterResult } from "./writer-page.js";

export const WRITER_PAGE_PATH = join(REPOSITORY_DIRECTORY, "sdk/client/bench/writer-page.ts");
/** As for the average device of a depot. */
const COMMIT_INTERVAL_MS = 150;
const DURATION_MS = 120_000;
const OUTAGES = [
  { startMs: 10_000, durationMs: 4000, isSilent: false },
  { startMs: 30_000, durationMs: 4000, isSilent: true },
  { startMs: 60_000, durationMs: 10_000, isSilent: false },
  { startMs: 100_000, durationMs: 2000, isSilent: true },
];

/** Returns copies of the store's latest events, under types that the harness's devices do not reduce. */
async function readTemplates(reader: Reader): Promise<WriterOptions["events"]> {
  const limit = DURATION_MS / COMMIT_INTERVAL_MS;
  const { messages } = await reader.readPage({ before: HEAD, limit });
  const events = messages.flatMap((message) => (message.kind === "confirmed" ? [message.event] : []));
  if (events.length < limit) throw new Error(`the store has ${events.length} events, expected at least ${limit}`);
  return events.map(({ type, dataJson, conflictKeys }) => {
    if (!conflictKeys) throw new Error("an event has no conflict keys; run the harness with --conflict-scope keys");
    return { type: `browser_${type}`, data: JSON.parse(dataJson), conflictKeys: [...conflictKeys] };
  });
}

/** The observer is an event stream of this process. As in the harness, latencies omit what begins in an outage. */
export async function measurePoorLink(device: DeviceOptions, pagePath: string, profileDirectory: string) {
  const reader = createReader(device.storeId, device);
  // The link is fast until the device has caught up.
  const link = new SlowLink(Number.POSITIVE_INFINITY, 0);
  const urls = await Promise.all(device.urls.map((url) => link.startProxy(url)));
  const events = await readTemplates(reader);
  let startTime = Number.POSITIVE_INFINITY;
  const startSchedule = () => {
    startTime = Date.now();
    Object.assign(link, { roundTripMs: 200, handshakeMs: 400 });
    Object.assign(link.downstream, { megabitsPerSecond: 3, totalSize: 0 });
    Object.assign(link.upstream, { megabitsPerSecond: 0.5, totalSize: 0 });
    for (const outage of OUTAGES) setTimeout(() => link.runOutage(outage), outage.startMs).unref();
  };
  const isMeasured = (time: number) =>
    time >= startTime &&
    time < startTime + DURATION_MS &&
    !OUTAGES.some(({ startMs, durationMs }) => time - startTime >= startMs && time - startTime < startMs + durationMs);

  const observations: { seq: number; time: number; commitTime: number | undefined }[] = [];
  const controller = new AbortController();
  const observeStore = async () => {
    for await (const message of reader.stream({ after: HEAD, isLive: true, signal: controller.signal })) {
      if (message.kind !== "confirmed") continue;
      const { seq, type, dataJson } = message.event;
      const commitTime = type.startsWith("browser_") ? JSON.parse(dataJson).commitTime : undefined;
      observations.push({ seq, time: Date.now(), commitTime });
    }
  };
  observeStore().catch((error) => controller.signal.aborted || Promise.reject(error));
  const options: WriterOptions = { urls, storeId: device.storeId, events, commitIntervalMs: COMMIT_INTERVAL_MS };
  const { deliveries, droppedCount } = await runPage<WriterResult>(
    pagePath,
    profileDirectory,
    { name: "runWriter", options },
    { "/start": (_, response) => response.end(startSchedule) },
  );
  const lastSeq = deliveries.at(-1)?.[0] ?? 0;
  while ((observations.at(-1)?.seq ?? 0) < lastSeq) await sleep(50);
  controller.abort();

  const [visibleMs, lagMs]: [number[], number[]] = [[], []];
  let [deliveryIndex, deliveredCount, confirmedCount] = [0, 0, 0];
  for (const { seq, time, commitTime } of observations) {
    if (time < startTime || seq > lastSeq) continue;
    while ((deliveries[deliveryIndex]?.[0] ?? seq) < seq) deliveryIndex++;
    deliveredCount++;
    if (isMeasured(time)) lagMs.push((deliveries[deliveryIndex]?.[1] ?? time) - time);
    if (commitTime === undefined) continue;
    confirmedCount++;
    if (isMeasured(commitTime)) visibleMs.push(time - commitTime);
  }
  if (confirmedCount + droppedCount !== events.length)
    throw new Error(`${confirmedCount} events are confirmed and ${droppedCount} dropped, expected ${events.length}`);
  const listDelaysAfterOutages = (times: number[]) =>
    OUTAGES.map(({ startMs, durationMs }) => startTime + startMs + durationMs).map(
      (endTime) => (times.find((time) => time >= endTime) ?? Number.NaN) - endTime,
    );
  return {
    commitToVisibleMs: formatQuantiles(visibleMs),
    lagMs: formatQuantiles(lagMs),
    firstDeliveryMs: listDelaysAfterOutages(deliveries.map(([, time]) => time)),
    firstVisibleMs: listDelaysAfterOutages(observations.flatMap(({ time, commitTime }) => (commitTime ? [time] : []))),
    downloadedBytesPerEvent: Math.round(link.downstream.totalSize / deliveredCount),
    uploadedBytesPerCommit: Math.round(link.upstream.totalSize / events.length),
    confirmedCount,
    droppedCount,
  };
}
