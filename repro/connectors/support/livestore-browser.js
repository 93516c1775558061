// Runs a LiveStore web app in Chromium.
import { cpSync, symlinkSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { addCleanup, checkout, temporaryDirectory } from "./harness.js";

/** Builds and serves the app in directoryUrl, and returns its origin. The app imports the provider from ./provider. */
export async function startSite(directoryUrl) {
  const [root, providerDirectory] = [join(temporaryDirectory, "site"), join(checkout, "sdk/livestore")];
  cpSync(directoryUrl, root, { recursive: true });
  symlinkSync(providerDirectory, join(root, "provider"));
  symlinkSync(join(providerDirectory, "node_modules"), join(root, "node_modules"));
  const { build, preview } = await import(join(providerDirectory, "node_modules/vite/dist/node/index.js"));
  const config = { root, configFile: false, logLevel: "error", worker: { format: "es" }, build: { target: "esnext", minify: false }, preview: { host: "127.0.0.1", port: 0 } };
  await build(config);
  return new URL((await preview(config)).resolvedUrls.local[0]).origin;
}

export async function launchChromium() {
  const { chromium } = createRequire(join(checkout, "sdk/client/"))("playwright-core");
  const browser = await chromium.launchPersistentContext(join(temporaryDirectory, "profile"), {
    executablePath: process.env.CHROMIUM_PATH ?? "/usr/bin/chromium",
    args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"],
  });
  addCleanup(() => browser.close());
  return browser;
}
