import { parameters, printMessage, sdk } from "../support/device.js";

const { step, url, path, clientId, dropCount, cursor } = parameters;
const store = await sdk.openStore({
  storeId: "crew",
  clientId,
  storage: sdk.sqliteFileStorage(path),
  server: { urls: [url] },
  startOffline: step === "commit" || step === "read",
  rebase: (_view, { type }) => (type === "claim" ? sdk.drop("already claimed") : sdk.keep()),
});
if (step === "drop") await store.commitAll(Array(dropCount).fill({ type: "claim", data: 1 }));
if (step === "commit") await store.commit({ type: "note", data: 1 });
if (step === "drop" || step === "sync") await store.waitUntilSynced();
const page = await store.readPage({ after: cursor, includePending: true });
await store.close();
printMessage("result", { cursor: page.cursor, kinds: page.messages.map(({ kind }) => kind) });
