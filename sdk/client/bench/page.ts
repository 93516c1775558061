import { indexedDbStorage } from "@lineal/client";
import { type DeviceOptions, type LiveOptions, measureCatchUp, measureLive } from "./device.js";

const functions = {
  measureCatchUp: (options: DeviceOptions) => measureCatchUp(options, indexedDbStorage("bench")),
  measureLive: (options: LiveOptions) => measureLive(options, indexedDbStorage("bench"), () => reportLive()),
};

declare global {
  var bench: typeof functions;
  function reportLive(): Promise<void>;
}
globalThis.bench = functions;
