// Real browsers, and a server for a page that runs one bundled script.
import { existsSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import { delimiter, join } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { listenOnLoopback } from "./server.js";

/** The part of Playwright's Page that every browser supports. Arguments and results must be JSON values. */
export interface TestPage {
  evaluate<Result, Argument = undefined>(
    callback: (argument: Argument) => Result | Promise<Result>,
    argument?: Argument,
  ): Promise<Result>;
  goto(url: string): Promise<unknown>;
  reload(): Promise<unknown>;
  close(): Promise<void>;
  on(name: "pageerror", listener: (error: unknown) => void): unknown;
}

export interface TestBrowser {
  newPage(): Promise<TestPage>;
  close(): Promise<void>;
}

/** The names of each browser's program. A variable such as CHROMIUM_PATH takes precedence over PATH. */
const PROGRAM_NAMES = {
  chromium: ["chromium", "chromium-browser", "google-chrome"],
  firefox: ["firefox-esr", "firefox"],
  webkit: ["WebKitWebDriver"],
};
export type BrowserName = keyof typeof PROGRAM_NAMES;
export const BROWSER_NAMES = Object.keys(PROGRAM_NAMES) as BrowserName[];

function findBrowserPath(name: BrowserName): string | undefined {
  return (
    process.env[`${name.toUpperCase()}_PATH`] ||
    PROGRAM_NAMES[name]
      .flatMap((program) => (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, program)))
      .find(existsSync)
  );
}

function formatMissingMessage(name: BrowserName): string {
  return `${PROGRAM_NAMES[name][0]} is not on PATH and ${name.toUpperCase()}_PATH is not set`;
}

/** Reports whether the tests of a browser are skipped. In CI they fail instead. */
export function shouldSkipBrowserTests(name: BrowserName = "chromium"): boolean {
  const isSkipped = !findBrowserPath(name) && !process.env.CI;
  if (isSkipped) process.stderr.write(`Skipping the tests in ${name}: ${formatMissingMessage(name)}.\n`);
  return isSkipped;
}

export function getBrowserPath(name: BrowserName): string {
  const path = findBrowserPath(name);
  if (!path) throw new Error(formatMissingMessage(name));
  return path;
}

/** Starts Chromium with its profile in directory. A context without a profile would keep IndexedDB in memory. */
export function launchChromium(directory: string) {
  return chromium.launchPersistentContext(directory, {
    executablePath: getBrowserPath("chromium"),
    // Playwright turns off most background networking, and the resolver rule stops the rest.
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE localhost",
    ],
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
    // SharedArrayBuffer needs both.
    response.setHeader("Cross-Origin-Opener-Policy", "same-origin");
    response.setHeader("Cross-Origin-Embedder-Policy", "require-corp");
    const isScript = request.url === "/page.js";
    response.setHeader("Content-Type", isScript ? "text/javascript; charset=utf-8" : "text/html");
    response.end(
      isScript ? script : '<!doctype html><div id="root"></div><script type="module" src="/page.js"></script>',
    );
  });
  return { url: await listenOnLoopback(server), close: () => server.close().closeAllConnections() };
}
