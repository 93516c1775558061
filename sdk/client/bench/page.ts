import { indexedDbStorage } from "@lineal/client";
import {
  type CommitOptions,
  type DeviceOptions,
  type LiveOptions,
  measureCatchUp,
  measureCommits,
  measureLive,
} from "./device.js";

const functions = {
  measureCatchUp: (options: DeviceOptions) => measureCatchUp(options, indexedDbStorage("bench")),
  measureCommits: (options: CommitOptions) => measureCommits(options, indexedDbStorage),
  measureLive: (options: LiveOptions) => measureLive(options, indexedDbStorage("bench"), () => reportLive()),
};

declare global {
  var bench: typeof functions;
  function reportLive(): Promise<void>;
}
globalThis.bench = functions;
