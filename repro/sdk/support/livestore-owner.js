// The steps that make livestore-owner-app.mjs rebase one claim.
import { pushEvents, sleep, startNode, startProxy } from "./harness.js";
import { prepareLiveStoreProgram } from "./livestore.js";

/** Alice claims job 42 offline, after Bob has claimed earlierJob. Returns the synced claims of three runs. */
export async function rebaseClaim({ earlierJob, autoIncrement }) {
  const node = await startNode();
  const proxy = await startProxy(node.port);
  const startProgram = prepareLiveStoreProgram(new URL("livestore-owner-app.mjs", import.meta.url));
  const startApp = (name, job) => startProgram({ url: proxy.url, name, job, autoIncrement });
  await pushEvents(node.url, "crew", [{ id: "claim", type: "jobClaimed", data: { job: earlierJob, name: "Bob" } }]);
  proxy.isRefusing = true;
  const app = startApp("Alice", "42");
  await app.waitForMessage("committed");
  await sleep(500);
  proxy.isRefusing = false;
  const author = await app.waitForMessage("synced");
  await app.stop();
  const [restarted, observer] = await Promise.all(["Alice", "Carol"].map((name) => startApp(name).waitForMessage("synced")));
  return { author, restarted, observer };
}

export function formatClaims(rows) {
  return `[${rows.map(({ id, name }) => `${id}: ${name}`).join(", ")}]`;
}
