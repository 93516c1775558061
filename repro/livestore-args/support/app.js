import { copyFileSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { checkout, startProcess, temporaryDirectory } from "../../sdk/support/harness.js";

const programPath = join(temporaryDirectory, "device.mjs");
copyFileSync(new URL("device.mjs", import.meta.url), programPath);
symlinkSync(join(checkout, "sdk/livestore/node_modules"), join(temporaryDirectory, "node_modules"));

/** Runs device.mjs once on the script's one storage, and returns its result. The default provider is the checkout's. */
export async function runDevice(parameters) {
  const providerUrl = pathToFileURL(join(checkout, "sdk/livestore/dist/index.js"));
  const defaults = { providerUrl, baseDirectory: join(temporaryDirectory, "storage") };
  const device = startProcess(process.execPath, [programPath, JSON.stringify({ ...defaults, ...parameters })]);
  const result = await device.waitForMessage("result");
  await device.stop();
  return result;
}
