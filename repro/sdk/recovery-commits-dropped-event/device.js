// An app with the documented recovery. With parameters.isDialogOpen, onOutcome never completes for a drop.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, path, shouldClaim, isDialogOpen } = parameters;
const options = {
  storeId: "crew",
  server: { urls: [url] },
  reduce: (transaction, { type, data }) => void transaction.set(type, data),
  rebase: (view) => (view.get("claim") ? sdk.drop("already claimed") : sdk.keep()),
  async onOutcome({ kind }) {
    if (kind === "dropped" && isDialogOpen) await new Promise(() => {});
    printMessage("outcome", { outcome: kind });
  },
};
const store = await sdk.openStore({ ...options, storage: sdk.sqliteFileStorage(path) });
if (shouldClaim) {
  const receipt = await store.commit({ type: "claim", data: "tablet" });
  printMessage("receipt", { id: receipt.id, outcome: (await receipt.wait()).kind });
}
for await (const { lastError } of store.changes()) if (lastError?.code === "history_mismatch") break;
const recovered = await sdk.openStore({
  ...options,
  clientId: store.clientId,
  start: store.getRecoverySnapshot(),
  storage: sdk.sqliteFileStorage(`${path}.recovered`),
});
await recovered.waitUntilSynced();
await Promise.all([store.close(), recovered.close()]);
printMessage("closed");
