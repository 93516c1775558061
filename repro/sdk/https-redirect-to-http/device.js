// Syncs one commit and reads one page, each for at most 5 s.
import { parameters, printMessage, sdk } from "../support/device.js";

const OPERATION_TIMEOUT_MS = 5000;
const server = { urls: [parameters.url], getToken: () => "test-token" };
const checkSuccess = (runOperation) => runOperation({ signal: AbortSignal.timeout(OPERATION_TIMEOUT_MS) }).then(() => true, () => false);
const store = await sdk.openStore({ storeId: "crew", storage: sdk.memoryStorage(), server });
await store.commit({ type: "note", data: 1 });
const hasSynced = await checkSuccess((options) => store.waitUntilSynced(options));
const hasPage = await checkSuccess((options) => sdk.createReader("crew", server).readPage(options));
printMessage("result", { hasSynced, hasPage });
