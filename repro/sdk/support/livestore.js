// Runs a LiveStore app with the provider's dependencies and its Node.js.
import { copyFileSync, mkdirSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { checkout, startProcess, temporaryDirectory } from "./harness.js";

/** Is like prepareNodeProgram. The program imports the provider from ./provider/dist/index.js. */
export function prepareLiveStoreProgram(sourceUrl) {
  const [root, providerDirectory] = [join(temporaryDirectory, "app"), join(checkout, "sdk/livestore")];
  mkdirSync(root);
  copyFileSync(sourceUrl, join(root, "main.mjs"));
  symlinkSync(providerDirectory, join(root, "provider"));
  symlinkSync(join(providerDirectory, "node_modules"), join(root, "node_modules"));
  return (parameters) => startProcess(join(root, "node_modules/node/bin/node"), ["--no-warnings", "main.mjs", JSON.stringify(parameters)], { cwd: root });
}

/** Returns the functions that start livestore-counting-app.mjs, and that run it until its result. */
export function prepareCountingApp() {
  const startApp = prepareLiveStoreProgram(new URL("livestore-counting-app.mjs", import.meta.url));
  const runApp = async (parameters) => {
    const app = startApp(parameters);
    const result = await app.waitForMessage("result", 60_000);
    await app.stop();
    return result;
  };
  return { startApp, runApp };
}
