import { execFileSync } from "node:child_process";
import { expect, test } from "vitest";
import { keep, memoryStorage, ReducerError, replace } from "../src/index.js";
import { openDevice, readServerLog, startOwnNode } from "./support/fixture.js";
import { createNotes, jobsApp } from "./support/jobs.js";
import { LINEAL_PATH } from "./support/server.js";

const POLL_OPTIONS = { timeout: 30_000 };

function runCommand(...commandArguments: string[]): string {
  return execFileSync(LINEAL_PATH, commandArguments, { encoding: "utf8" }).trim();
}

test("a forbidden type is refused, and later events are rebased without it", async () => {
  const secretFlag = `--jwt-secret=${"s".repeat(32)}`;
  const { url } = await startOwnNode(secretFlag);
  const token = runCommand("token", secretFlag, "--right=write", "--store=crew", "--all-clients", "--event-type=note");
  const store = await openDevice("crew", url, {
    server: { urls: [url], getToken: async () => token },
    rebase: (view, event) =>
      event.type === "note"
        ? { kind: "replace", replacement: { type: "note", data: { index: view.get("count") ?? 0 } } }
        : { kind: "keep" },
  });
  const claim = { type: "claim", data: { job: "1", by: "ann" } } as const;
  const receipts = [
    ...(await store.commitAll([claim, ...createNotes(1)])),
    ...(await store.commitAtomic([...createNotes(1), claim])),
  ];
  const refused = { kind: "refused", reason: 'token has no right to write events of type "claim"' };
  const confirmed = { kind: "confirmed", event: { seq: 1, data: { index: 0 } } };
  const outcomes = await Promise.all(receipts.map((receipt) => receipt.wait()));
  expect(outcomes).toMatchObject([refused, confirmed, refused, refused]);
  expect(store.query((view) => view.get("count"))).toBe(1);
});

test("the token is refreshed before a type that it forbids is pushed", async () => {
  const secretFlag = `--jwt-secret=${"s".repeat(32)}`;
  const { url } = await startOwnNode(secretFlag);
  const createToken = (flag: string) =>
    runCommand("token", secretFlag, "--right=write", "--store=crew", "--all-clients", flag);
  let [token, callCount, failedCallNumber] = [createToken("--event-type-prefix=no"), 0, 0];
  const getToken = async () => {
    if (++callCount === failedCallNumber) throw new Error("the identity provider is down");
    return token;
  };
  const store = await openDevice("crew", url, { server: { urls: [url], getToken } });
  const note = { type: "note", data: { index: 0 } } as const;
  const commitClaim = (job: string) => store.commit({ type: "claim", data: { job, by: "ann" } });
  expect((await (await store.commit(note)).wait()).kind).toBe("confirmed");
  expect(callCount).toBe(1);

  token = createToken("--event-type=claim");
  expect((await (await commitClaim("1")).wait()).kind).toBe("confirmed");

  store.goOffline();
  [token, failedCallNumber] = [createToken("--event-type=note"), callCount + 1];
  const receipt = await store.commit(note);
  store.goOnline();
  expect((await receipt.wait()).kind).toBe("confirmed");
  expect((await (await commitClaim("2")).wait()).kind).toBe("refused");
});

test.each(["push", "replay"])("the token is refreshed before a %s with a forbidden replacement", async (message) => {
  const secretFlag = `--jwt-secret=${"s".repeat(32)}`;
  const { url } = await startOwnNode(secretFlag);
  const createToken = (...flags: string[]) =>
    runCommand("token", secretFlag, "--right=write", "--store=crew", "--all-clients", ...flags);
  const tokens = [createToken("--event-type=claim"), createToken("--event-type=claim", "--event-type=note")];
  const claim = { type: "claim", data: { job: "1", by: "ann" } } as const;
  const pushArguments = ["push", `--url=${url}`, `--token=${createToken()}`, "--run-id=claim", "crew"];
  const pushClaim = () => execFileSync(LINEAL_PATH, pushArguments, { input: JSON.stringify(claim), stdio: "pipe" });
  let isConflictDue = false;
  const store = await openDevice("crew", url, {
    server: { urls: [url], getToken: async () => tokens.shift() as string },
    rebase(view) {
      // The synchronous push makes the device's own push stale, so that it gets an offer.
      if (isConflictDue) pushClaim();
      isConflictDue = false;
      return view.get("job/1") ? replace({ type: "note", data: { index: 0 } }) : keep();
    },
  });
  if (message === "push") pushClaim();
  await expect
    .poll(() => store.getStatus(), POLL_OPTIONS)
    .toMatchObject({ state: "live", seq: message === "push" ? 1 : 0 });
  isConflictDue = message === "replay";
  expect(await (await store.commit(claim)).wait()).toMatchObject({ kind: "confirmed", event: { type: "note" } });
});

test("stopped, new and rebuilding stores pass a marked event", async () => {
  const { url } = await startOwnNode();
  const writer = await openDevice("crew", url);
  await writer.commitAll(createNotes(3));
  await writer.waitUntilSynced();
  await writer.close();
  const reduce: typeof jobsApp.reduce = (transaction, event) => {
    jobsApp.reduce?.(transaction, event);
    if (transaction.getSeq() === 2) throw new Error("malformed");
  };
  const storage = memoryStorage();
  const stopped = await openDevice("crew", url, { reduce, storage, reducerVersion: 3 });
  await expect(stopped.waitUntilSynced()).rejects.toBeInstanceOf(ReducerError);
  const receipt = await stopped.commit({ type: "note", data: { index: 9 } });
  await expect(receipt.wait()).rejects.toBeInstanceOf(ReducerError);
  const listDevices = () => JSON.parse(runCommand("status", "crew", "--json", "--url", url)).devices;
  expect(listDevices()).toMatchObject([
    { state: "stopped", lag: 2, reducer_version: 3, last_error: "reduce event seq 2: malformed" },
  ]);

  runCommand("admin", "mark-event", "crew", "2", "--yes", "--url", url);
  await expect.poll(() => stopped.getStatus().state, POLL_OPTIONS).toBe("live");
  expect(await receipt.wait()).toMatchObject({ kind: "confirmed", event: { seq: 4 } });
  expect(listDevices()).toMatchObject([{ state: "live", last_error: "passed marked event seq 2: malformed" }]);
  await stopped.close();
  expect(await receipt.wait()).toMatchObject({ kind: "confirmed" });
  for (const options of [{ reduce }, { reduce, storage, reducerVersion: 4 }]) {
    const store = await openDevice("crew", url, options);
    await store.waitUntilSynced();
    expect(store.getStatus().passedEvents).toEqual([{ seq: 2, message: "malformed" }]);
    expect(store.query((view) => view.get("count"))).toBe(3);
  }
  expect(await readServerLog("crew", url)).toHaveLength(4);
});
