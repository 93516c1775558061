// A device that commits one report, whose reducer has two nested loops. innerCount replaces seq in the inner one.
import { parameters, printMessage, sdk } from "../support/device.js";

const store = await sdk.openStore({
  storeId: "crew",
  storage: sdk.sqliteFileStorage(parameters.path),
  server: { urls: [parameters.url] },
  reduce(transaction, { type, seq }) {
    if (type !== "report") return;
    let value = 1;
    for (let outerIndex = 0; outerIndex < seq; outerIndex++) {
      for (let innerIndex = 0; innerIndex < (parameters.innerCount ?? seq); innerIndex += 10) value = Math.sin(value);
    }
    transaction.set("value", value);
  },
});
await store.waitUntilSynced();
printMessage("synced");
await (await store.commit({ type: "report", data: 1, conflictKeys: ["report"] })).wait();
printMessage("result");
await store.close();
