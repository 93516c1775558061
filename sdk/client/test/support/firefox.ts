// An ordinary Firefox, through WebDriver BiDi. Playwright needs its own build, or commands that Firefox ESR lacks.
import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { vi } from "vitest";
import { WebSocket } from "ws";
import type { TestBrowser } from "./browser.js";
import { getBrowserPath } from "./browser.js";
import { reservePorts } from "./ports.js";
import { createSocketPage } from "./socket-page.js";

const PREFERENCES = {
  // Without DNS, the browser's own services make no connections.
  "network.dns.disabled": true,
  "network.proxy.type": 0,
  // Each tab gets its own process, so that a test can block one.
  "dom.ipc.processCount.webCOOP+COEP": 64,
};

/** Starts Firefox with its profile in directory. */
export async function launchFirefox(directory: string, preferences: Record<string, number> = {}): Promise<TestBrowser> {
  const lines = Object.entries({ ...PREFERENCES, ...preferences }).map(
    ([name, value]) => `user_pref("${name}", ${value});\n`,
  );
  writeFileSync(join(directory, "user.js"), lines.join(""));
  const port = await reservePorts(1);
  const flags = ["--headless", "--no-remote", "--profile", directory, `--remote-debugging-port=${port}`];
  const browser = spawn(getBrowserPath("firefox"), flags, { stdio: "ignore" });
  await once(browser, "spawn");
  const exited = once(browser, "exit");
  async function close(): Promise<void> {
    browser.kill();
    await exited;
  }
  try {
    const sendCommand = await vi.waitFor(() => connectToBrowser(port), { timeout: 60_000 });
    await sendCommand("session.new", { capabilities: {} });
    const newPage = async () => {
      const { context } = await sendCommand("browsingContext.create", { type: "window" });
      return createSocketPage({
        navigate: (url) => sendCommand("browsingContext.navigate", { context, url, wait: "complete" }),
        reload: () => sendCommand("browsingContext.reload", { context, wait: "complete" }),
        runScript: (expression) =>
          sendCommand("script.evaluate", { expression, target: { context }, awaitPromise: false }),
        close: () => sendCommand("browsingContext.close", { context }),
      });
    };
    return { newPage, close };
  } catch (error) {
    await close();
    throw error;
  }
}

async function connectToBrowser(port: number) {
  const socket = new WebSocket(`ws://127.0.0.1:${port}/session`);
  await once(socket, "open");
  const responses = new EventEmitter();
  socket.on("error", () => socket.terminate());
  socket.on("message", (data) => {
    const response = JSON.parse(String(data));
    responses.emit(String(response.id), response);
  });
  let commandCount = 0;
  return async (method: string, params: object) => {
    socket.send(JSON.stringify({ id: ++commandCount, method, params }));
    const [{ result, error, message }] = await once(responses, String(commandCount));
    if (error) throw new Error(`WebDriver command ${method}: ${error}: ${message}`);
    return result;
  };
}
