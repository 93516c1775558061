// A device that commits one report, whose reducer loops from parameters.thresholdSeq to seq.
import { parameters, printMessage, sdk } from "../support/device.js";

const store = await sdk.openStore({
  storeId: "crew",
  storage: sdk.sqliteFileStorage(parameters.path),
  server: { urls: [parameters.url] },
  reduce(transaction, { type, seq }) {
    if (type !== "report") return;
    let value = 1;
    for (let index = parameters.thresholdSeq; index < seq; index++) value = Math.sin(value);
    transaction.set("value", value);
  },
});
await store.waitUntilSynced();
printMessage("synced");
await (await store.commit({ type: "report", data: 1, conflictKeys: parameters.conflictKeys })).wait();
printMessage("result");
await store.close();
