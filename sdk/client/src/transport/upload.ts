import { randomUUID } from "node:crypto";
import { awaitWithTimeout, createController, sleep } from "../async.js";
import { type HttpAttempt, SILENCE_TIMEOUT_MS } from "./http.js";

/** Polls take bandwidth from the upload, so they start this long after its last progress. */
const POLL_DELAY_MS = SILENCE_TIMEOUT_MS / 4;
/** Behind a load balancer, most polls reach another node. */
const MEAN_POLL_INTERVAL_MS = 200;
/** After this time a poll no longer delays the next one, because it may have reached a silent node. */
const LATE_POLL_MS = 600;

/** Is an HttpRequest.sendAttempt whose silence timeout restarts when the node has received more of the body. */
export async function sendUpload(attempt: HttpAttempt): Promise<Response> {
  const headers = { ...attempt.init.headers, "Lineal-Upload-Id": randomUUID() };
  const response = attempt.send(attempt.path, { ...attempt.init, headers });
  const polling = createController();
  const polls = new Set<AbortController>();
  let [receivedSize, progressTime, reportProgress] = [0, performance.now(), () => {}];

  async function sendPoll(): Promise<void> {
    const poll = createController();
    polls.add(poll);
    try {
      const sent = attempt.send("/healthz", { headers, signal: poll.signal });
      const answer = await awaitWithTimeout(sent, poll, SILENCE_TIMEOUT_MS, () => new Error("the poll timed out"));
      const size = Number(answer.headers.get("Lineal-Received-Size"));
      if (size > receivedSize) {
        [receivedSize, progressTime] = [size, performance.now()];
        reportProgress();
      }
      await answer.body?.cancel();
    } catch {
      // A failed poll shows no progress.
    } finally {
      polls.delete(poll);
    }
  }

  async function sendPolls(): Promise<never> {
    for (;;) {
      // Without jitter, round robin can send each of several uploads' polls to the same wrong node.
      await sleep(MEAN_POLL_INTERVAL_MS * (0.5 + Math.random()), polling.signal);
      if (performance.now() - progressTime < POLL_DELAY_MS) continue;
      await Promise.race([sendPoll(), sleep(LATE_POLL_MS, polling.signal)]);
    }
  }

  sendPolls().catch(() => {}); // It rejects once polling aborts.
  try {
    for (;;) {
      const progress = new Promise<void>((resolve) => (reportProgress = resolve));
      const result = await attempt.awaitNetwork(Promise.race([response, progress]));
      if (result) return result;
    }
  } finally {
    for (const controller of [polling, ...polls]) controller.abort();
  }
}
