// Commits one event. The reducer keeps a timeline of the last 100 sequence numbers.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, storeId, conflictKeys } = parameters;
const store = await sdk.openStore({
  storeId,
  storage: sdk.memoryStorage(),
  server: { urls: [url] },
  reduce(transaction, { seq, id }) {
    if (seq === 0) return;
    let firstSeq = transaction.get("first_seq") ?? 1;
    for (; firstSeq + 100 <= seq; firstSeq++) transaction.delete(`timeline/${firstSeq}`);
    transaction.set("first_seq", firstSeq);
    transaction.set(`timeline/${seq}`, id);
  },
});
printMessage("open");
const { kind } = await (await store.commit({ type: "edit", data: 1, conflictKeys })).wait();
printMessage("result", { outcome: kind });
await store.close();
