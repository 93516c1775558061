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

export type Job =
  { name: "measureCatchUp"; options: DeviceOptions } | { name: "measureCommits"; options: CommitOptions };
export type JobResult<Name extends Job["name"]> = Awaited<ReturnType<(typeof functions)[Name]>>;

if (location.hash === "#job") {
  const { name, options }: Job = await (await fetch("/job")).json();
  const answer = await (name === "measureCatchUp" ? functions[name](options) : functions[name](options)).then(
    (result) => ({ result }),
    (error) => ({ error: String(error) }),
  );
  await fetch("/job", { method: "POST", body: JSON.stringify(answer) });
}
