import { setTimeout as sleep } from "node:timers/promises";
import { describe, expect, test } from "vitest";
import type { LogEvent, Outcome } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, shareNode } from "./support/fixture.js";
import { createNotes, type Events } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

function throwError(): never {
  throw new Error("the export is down");
}

describe.each([
  ["onConfirmed", "throws", throwError],
  ["onConfirmed", "rejects", () => sleep(300).then(throwError)],
  ["onOutcome", "throws", throwError],
  ["onOutcome", "rejects", () => sleep(300).then(throwError)],
])("if %s %s", (name, _, fail) => {
  test.each([false, true])("no event is skipped (restart: %s)", async (shouldRestart) => {
    const seqs: number[] = [];
    let isFailing = true;
    const receive = (events: LogEvent<Events>[]) => (isFailing ? fail() : seqs.push(...events.map(({ seq }) => seq)));
    const storeId = createStoreId();
    const options = {
      storage: sqliteFileStorage(createTemporaryPath()),
      [name]: name === "onConfirmed" ? receive : ({ event }: Outcome<Events>) => receive([event]),
    };
    const store = await openDevice(storeId, getNode().url, options);
    for (const note of createNotes(3)) await (await store.commit(note)).wait();
    await expect
      .poll(() => store.getStatus().lastError)
      .toMatchObject({ code: "callback", message: `${name} failed: the export is down` });
    if (shouldRestart) await store.close();
    isFailing = false;
    const current = shouldRestart ? await openDevice(storeId, getNode().url, options) : store;
    await expect.poll(() => [seqs, current.getStatus().lastError]).toEqual([[1, 2, 3], undefined]);
    await current.close();
    expect((await openDevice(storeId, undefined, options)).getStatus()).toMatchObject({ seq: 3, pendingCount: 0 });
  });
});

test("a callback can wait for an outcome and close the store", async () => {
  let kind = "";
  const store = await openDevice(createStoreId(), getNode().url, {
    async onOutcome() {
      const outcome = await (await store.commit({ type: "note", data: { index: 1 } })).wait();
      await store.close();
      kind = outcome.kind;
    },
  });
  await store.commitAll(createNotes(1));
  await expect.poll(() => kind).toBe("confirmed");
});

test("sync pauses for a callback that hangs, and resumes after it", async () => {
  const storeId = createStoreId();
  for (let index = 0; index < 30; index++) await getNode().seed(storeId, 1, () => `"${"x".repeat(900_000)}"`, "photo");
  let [eventCount, release] = [0, () => {}];
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  const onConfirmed = async (events: unknown[]) => {
    await released;
    eventCount += events.length;
  };
  const store = await openDevice(storeId, getNode().url, { onConfirmed });
  await expect.poll(() => store.getStatus().lastError?.code).toBe("callback");
  expect(store.getStatus().seq).toBeLessThan(30);
  release();
  await expect.poll(() => eventCount).toBe(30);
});

test.each(["onConfirmed", "onOutcome"])("close stores the completed calls while %s hangs", async (name) => {
  const storeId = createStoreId();
  const [confirmedSeqs, outcomeSeqs]: [number[], number[]] = [[], []];
  let hangingSeq = 4;
  let hasHung = false;
  const receive = async (callbackName: string, seqs: number[], events: LogEvent<Events>[]) => {
    if (callbackName === name && events.some(({ seq }) => seq === hangingSeq)) {
      hasHung = true;
      await new Promise(() => {});
    }
    seqs.push(...events.map(({ seq }) => seq));
  };
  const options = {
    storage: sqliteFileStorage(createTemporaryPath()),
    onConfirmed: (events: LogEvent<Events>[]) => receive("onConfirmed", confirmedSeqs, events),
    onOutcome: ({ event }: Outcome<Events>) => receive("onOutcome", outcomeSeqs, [event]),
  };
  const store = await openDevice(storeId, getNode().url, options);
  for (const notes of [createNotes(2), createNotes(3, 2), createNotes(1, 5)])
    await (await store.commitAtomic(notes)).at(-1)?.wait();
  await expect.poll(() => hasHung).toBe(true);
  await store.close();

  hangingSeq = 0;
  await openDevice(storeId, getNode().url, options);
  const expected = [1, 2, 3, 4, 5, 6];
  await expect.poll(() => [confirmedSeqs, outcomeSeqs]).toEqual([expected, expected]);
});

test("the batches that arrive during a call of onConfirmed share the next", async () => {
  const calls: number[][] = [];
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  const onConfirmed = (events: LogEvent<Events>[]) => calls.push(events.map(({ seq }) => seq)) && released;
  const store = await openDevice(createStoreId(), getNode().url, { onConfirmed });
  for (const note of createNotes(4)) await (await store.commit(note)).wait();
  release();
  await expect.poll(() => calls).toEqual([[1], [2, 3, 4]]);
});
