// The other writer commits a whole-store event every 300 ms.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, storeId } = parameters;
const store = await sdk.openStore({ storeId, storage: sdk.memoryStorage(), server: { urls: [url] }, reduce() {} });
await store.waitUntilSynced();
setInterval(() => store.commit({ type: "other", data: 1 }), 300);
printMessage("ready");
