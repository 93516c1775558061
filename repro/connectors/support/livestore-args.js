// Commits one LiveStore event on an offline device, restarts that device online, and reads the state of a second one.
import { readLog, startNode, startProxy } from "./harness.js";
import { startLiveStoreProgram } from "./livestore.js";

/** caseName selects the event in livestore-args-program.mjs. */
export async function syncEvent(caseName) {
  const { url, port } = await startNode();
  const offlineProxy = Object.assign(await startProxy(port), { isRefusing: true });
  const program = startLiveStoreProgram(new URL("livestore-args-program.mjs", import.meta.url), { url, offlineUrl: offlineProxy.url, caseName });
  const result = await program.waitForMessage("result", 60_000);
  const log = await readLog(url, "crew");
  return { ...result, loggedArgs: JSON.stringify(log.filter(({ type }) => type === "changed").map(({ data }) => data.args)) };
}
