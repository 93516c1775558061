import { parameters, sdk } from "../device.js";
import { createReducer } from "./app.js";

const { url, reducerVersion } = parameters;
await sdk.runSnapshotWorker({
  server: { urls: [url] },
  reduce: createReducer(reducerVersion),
  reducerVersion,
  minEventCount: 100,
  onError() {},
});
