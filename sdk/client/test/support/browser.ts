// Real Chromium, and a server for a page that runs one bundled script.
import { existsSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import { delimiter, join } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { listenOnLoopback } from "./server.js";

/** The variable CHROMIUM_PATH, or else Chromium or Chrome on PATH. */
export const CHROMIUM_PATH =
  process.env.CHROMIUM_PATH ||
  ["chromium", "chromium-browser", "google-chrome"]
    .flatMap((name) => (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, name)))
    .find(existsSync);

const MISSING_MESSAGE = "Chromium is not on PATH and CHROMIUM_PATH is not set";

/** Reports whether browser tests are skipped. In CI they fail instead. */
export function shouldSkipBrowserTests(): boolean {
  const isSkipped = !CHROMIUM_PATH && !process.env.CI;
  if (isSkipped) process.stderr.write(`Skipping the browser tests: ${MISSING_MESSAGE}.\n`);
  return isSkipped;
}

export function getChromiumPath(): string {
  if (!CHROMIUM_PATH) throw new Error(MISSING_MESSAGE);
  return CHROMIUM_PATH;
}

/** Starts Chromium with its profile in directory. A context without a profile would keep IndexedDB in memory. */
export function launchChromium(directory: string) {
  return chromium.launchPersistentContext(directory, {
    executablePath: getChromiumPath(),
    args: ["--disable-gpu", "--disable-quic"],
  });
}

export async function bundleForBrowser(entryPath: string, external: string[] = []): Promise<string> {
  const alias = { "#socket": fileURLToPath(new URL("../../src/transport/socket-standard.ts", import.meta.url)) };
  const { outputFiles } = await build({
    entryPoints: [entryPath],
    bundle: true,
    format: "esm",
    minify: true,
    write: false,
    alias,
    external,
  });
  return outputFiles.map((file) => file.text).join("");
}

export async function servePage(
  entryPath: string,
  routes: Record<string, RequestListener> = {},
): Promise<{ url: string; close(): void }> {
  const script = await bundleForBrowser(entryPath);
  const server = createServer((request, response) => {
    const route = routes[request.url ?? ""];
    if (route) return route(request, response);
    const isScript = request.url === "/page.js";
    response.setHeader("Content-Type", isScript ? "text/javascript; charset=utf-8" : "text/html");
    response.end(
      isScript ? script : '<!doctype html><div id="root"></div><script type="module" src="/page.js"></script>',
    );
  });
  return { url: await listenOnLoopback(server), close: () => server.close().closeAllConnections() };
}
