// The offline device commits in two phases, each after a line of input, and closes after a third line.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { parameters, printMessage, sdk } from "../support/device.js";

const { path, readsFile } = parameters;
const store = await sdk.openStore({ storeId: "crew", storage: sdk.sqliteFileStorage(path), server: { urls: [] } }).catch((error) => {
  printMessage("opened", { error: error.message });
  process.exit();
});
printMessage("opened", { count: store.getStatus().pendingCount });
let count = 0;
for (const [phase, commitCount] of [10, 100].entries()) {
  await once(process.stdin, "data");
  for (let index = 0; index < commitCount; index++) await store.commit({ type: "note", data: 1 }).then(() => count++, console.error);
  if (readsFile) readFileSync(path);
  printMessage(`phase ${phase}`, { count });
}
await once(process.stdin, "data");
await store.close().catch(console.error);
printMessage("closed");
