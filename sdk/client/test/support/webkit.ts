// WebKitGTK, through WebDriver.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { vi } from "vitest";
import type { TestBrowser } from "./browser.js";
import { getBrowserPath } from "./browser.js";
import { findUnusedUrl } from "./server.js";
import { createSocketPage } from "./socket-page.js";

const COMMAND_TIMEOUT_MS = 30_000;

async function sendCommand(url: string, body?: object) {
  const request = body ? { method: "POST", body: JSON.stringify(body) } : { method: "DELETE" };
  const response = await fetch(url, { ...request, signal: AbortSignal.timeout(COMMAND_TIMEOUT_MS) });
  const { value } = await response.json();
  if (!response.ok) throw new Error(`WebDriver command ${url}: ${JSON.stringify(value)}`);
  return value;
}

/** The driver rarely leaves the opening of a page unanswered, before any code of the test runs in it. */
function retryOnTimeout<Result>(command: Promise<Result>, retry: () => Promise<Result>): Promise<Result> {
  return command.catch((error: Error) => {
    if (error.name !== "TimeoutError") throw error;
    console.warn(`WebKit's driver did not answer within ${COMMAND_TIMEOUT_MS} ms; opening another window`);
    return retry();
  });
}

/** Starts WebKit on a virtual display, with its files in directory. */
export async function launchWebKit(directory: string): Promise<TestBrowser> {
  const driverUrl = await findUnusedUrl();
  const driver = spawn(
    "xvfb-run",
    ["--auto-servernum", getBrowserPath("webkit"), `--port=${new URL(driverUrl).port}`],
    {
      env: { ...process.env, XDG_CACHE_HOME: directory, XDG_DATA_HOME: directory, TMPDIR: directory },
      stdio: "ignore",
      detached: true,
    },
  );
  await once(driver, "spawn");
  const exited = once(driver, "exit");
  async function close(): Promise<void> {
    // The process group includes the display server and the browser.
    process.kill(-(driver.pid as number));
    await exited;
  }
  try {
    await vi.waitFor(() => fetch(`${driverUrl}/status`), { timeout: 60_000 });
    const { sessionId } = await sendCommand(`${driverUrl}/session`, { capabilities: {} });
    const session = new Session(`${driverUrl}/session/${sessionId}`);
    const { value: firstHandle } = await (await fetch(`${session.url}/window`)).json();
    const openWindow = async (): Promise<string> =>
      (await session.runCommand(firstHandle, "window/new", { type: "window" })).handle;
    const newPage = async () => {
      let handle = await retryOnTimeout(openWindow(), openWindow);
      const runScript = (script: string): Promise<unknown> =>
        session.runCommand(handle, "execute/sync", { script, args: [] });
      // The first script can hang too, so a page is open only once its document has answered one.
      const loadUrl = async (url: string): Promise<void> => {
        await session.runCommand(handle, "url", { url });
        while ((await runScript("return location.href")) === "about:blank");
      };
      return createSocketPage({
        navigate: (url) =>
          retryOnTimeout(loadUrl(url), async () => {
            handle = await openWindow();
            return loadUrl(url);
          }),
        reload: () => session.runCommand(handle, "refresh", {}),
        runScript,
        close: () => session.runCommand(handle, "window"),
      });
    };
    return { newPage, close };
  } catch (error) {
    await close();
    throw error;
  }
}

class Session {
  #lastCommand: Promise<unknown> = Promise.resolve();

  constructor(readonly url: string) {}

  runCommand(handle: string, path: string, body?: object) {
    const result = this.#lastCommand.then(async () => {
      await sendCommand(`${this.url}/window`, { handle });
      return sendCommand(`${this.url}/${path}`, body);
    });
    this.#lastCommand = result.catch(() => {});
    return result;
  }
}
