// The steps that make livestore-claim-app.mjs claim a job that a backend has closed.
import { pushEvents, sleep, startNode, startProxy } from "./harness.js";
import { prepareLiveStoreProgram } from "./livestore.js";

/** With isOffline, the app claims before it pulls the closure. environment is its NODE_ENV. */
export async function claimClosedJob({ isOffline, environment }) {
  const node = await startNode();
  const proxy = await startProxy(node.port);
  const startProgram = prepareLiveStoreProgram(new URL("livestore-claim-app.mjs", import.meta.url));
  const startApp = () => startProgram({ url: proxy.url, environment });
  await pushEvents(node.url, "crew", [{ id: "closure", type: "jobClosed", data: { job: "42" } }]);
  proxy.isRefusing = isOffline;
  const app = startApp();
  await app.waitForMessage(isOffline ? "opened" : "jobClosed");
  app.sendLine("42");
  await app.waitForMessage("committed");
  await sleep(500);
  proxy.isRefusing = false;
  return { app, startApp };
}
