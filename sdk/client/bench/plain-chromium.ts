// Runs one measurement in a Chromium that no debugger is attached to. Playwright enables the network
// inspector, which copies every WebSocket message as base64 on the page's main thread.
import { spawn } from "node:child_process";
import { once } from "node:events";
import type { RequestListener } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { getBrowserPath, servePage } from "../test/support/browser.js";
import type { Job, JobResult } from "./page.js";

const FLAGS = ["--headless", "--no-sandbox", "--no-first-run", "--disable-gpu", "--disable-background-networking"];
/** Chromium is still busy with its own start when the page loads. */
const STARTUP_DELAY_MS = 2000;

export function runJob<Name extends Job["name"]>(
  pagePath: string,
  profileDirectory: string,
  job: Job & { name: Name },
): Promise<JobResult<Name>> {
  return runPage(pagePath, profileDirectory, job);
}

/** The page gets job from /job, and posts its result there. */
export async function runPage<Result>(
  pagePath: string,
  profileDirectory: string,
  job: { name: string; options: object },
  routes: Record<string, RequestListener> = {},
): Promise<Result> {
  let reportAnswer = (_: string) => {};
  const answer = new Promise<string>((resolve) => (reportAnswer = resolve));
  const site = await servePage(pagePath, {
    ...routes,
    "/job": async (request, response) => {
      if (request.method === "POST") reportAnswer(await text(request));
      else await sleep(STARTUP_DELAY_MS);
      response.end(request.method === "POST" ? "" : JSON.stringify(job));
    },
  });
  const flags = [...FLAGS, `--user-data-dir=${profileDirectory}`, `${site.url}/#job`];
  const browser = spawn(getBrowserPath("chromium"), flags, { stdio: ["ignore", "ignore", "pipe"] });
  // The helper processes outlive the browser and write to its profile. The pipe closes after the last.
  browser.stderr.resume();
  const exit = once(browser, "close").then(([code]) => JSON.stringify({ error: `exit with code ${code}` }));
  try {
    const { result, error } = JSON.parse(await Promise.race([answer, exit]));
    if (error) throw new Error(`${job.name} in Chromium: ${error}`);
    return result;
  } finally {
    browser.kill();
    await exit;
    site.close();
  }
}
