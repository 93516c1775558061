// A headless Firefox with one page, which must report its results itself.
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { addCleanup, startProcess, temporaryDirectory } from "./harness.js";

export function startFirefox(pageUrl, preferences = {}) {
  const profile = join(temporaryDirectory, "profile");
  mkdirSync(profile);
  // Without DNS, the browser's own services make no connections.
  const entries = Object.entries({ "network.dns.disabled": true, "network.proxy.type": 0, ...preferences });
  writeFileSync(join(profile, "user.js"), entries.map(([name, value]) => `user_pref("${name}", ${value});\n`).join(""));
  const flags = ["--headless", "--no-remote", "--profile", profile, pageUrl];
  const browser = startProcess(process.env.FIREFOX_PATH || "firefox", flags, { env: { ...process.env, HOME: profile } });
  addCleanup(() => browser.stop("SIGTERM"));
}
