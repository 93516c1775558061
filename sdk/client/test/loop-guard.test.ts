import { expect, onTestFinished, test, vi } from "vitest";
import { createRecord } from "../src/eventlog/record.js";
import { Chain } from "../src/syncstate/chain.js";
import { Layer } from "../src/syncstate/layer.js";
import { LoopGuard } from "../src/syncstate/loop-guard.js";
import { PendingList } from "../src/syncstate/pending.js";
import { TentativeQueue } from "../src/syncstate/queue.js";
import { ScratchView } from "../src/syncstate/scratch.js";
import { StoredView } from "../src/syncstate/stored-view.js";
import { openDevice, readServerLog, startOwnNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

test.each([1000, 100_000, 1_000_000, 5_000_000])("a loop up to seq %d is detected within seconds", (seq) => {
  let elapsedMs = 0;
  const clock = vi.spyOn(performance, "now").mockImplementation(() => elapsedMs);
  onTestFinished(() => clock.mockRestore());
  for (const baseDurationMs of [0, 20]) {
    elapsedMs = 0;
    const isLoop = new LoopGuard().detectLoop(seq, (probedSeq) => {
      elapsedMs += baseDurationMs + probedSeq / 100_000;
    });
    expect(isLoop).toBe(true);
    expect(elapsedMs).toBeLessThan(4000);
  }
});

test.each([
  ...[2, 3, 4].flatMap((degree) =>
    [10, 3000, 5_000_000].map((seq) => [`seq ** ${degree}`, seq, (value: number) => value ** degree] as const),
  ),
  ["2 ** seq", 10, (value: number) => 2 ** value] as const,
])("a duration that grows like %s is detected within seconds from seq %d", (_, seq, getCost) => {
  let elapsedMs = 0;
  const clock = vi.spyOn(performance, "now").mockImplementation(() => elapsedMs);
  onTestFinished(() => clock.mockRestore());
  for (const baseDurationMs of [0.001, 20]) {
    for (let loopDurationMs = 1e-6; loopDurationMs < 20; loopDurationMs *= 3) {
      elapsedMs = 0;
      const isLoop = new LoopGuard().detectLoop(seq, (probedSeq) => {
        elapsedMs += baseDurationMs + Math.min((loopDurationMs * getCost(probedSeq)) / getCost(seq), 3_600_000);
      });
      expect(isLoop).toBe(true);
      expect(elapsedMs, `${baseDurationMs} + ${loopDurationMs} ms`).toBeLessThan(4000);
    }
  }
});

test("the timing of a slow reducer splits the push of a backlog", async () => {
  const [storeId, node, eventCount] = [createStoreId(), await startOwnNode(), 8];
  const timedIds = new Set<string>();
  let maxTimedCount = 0;
  const store = await openDevice(storeId, node.url, {
    reduce(_, { id, seq }) {
      if (seq > 1e6) maxTimedCount = Math.max(maxTimedCount, timedIds.add(id).size);
      queueMicrotask(() => timedIds.clear());
      for (const endTime = performance.now() + 3; performance.now() < endTime;);
    },
  });
  await store.waitUntilSynced();
  await store.commitAll(createNotes(eventCount).map((note, index) => ({ ...note, conflictKeys: [`note/${index}`] })));
  await store.waitUntilSynced();
  expect(maxTimedCount).toBeLessThan(eventCount);
  expect(await readServerLog(storeId, node.url)).toHaveLength(eventCount);
});

test("the timing of a slow reducer is limited in a replay that cannot be split", async () => {
  const [storeId, node, eventCount] = [createStoreId(), await startOwnNode(), 30];
  const timedIds = new Set<string>();
  const store = await openDevice(storeId, node.url, {
    reduce(_, { id, seq }) {
      if (seq > 1e6) timedIds.add(id);
      for (const endTime = performance.now() + 3; performance.now() < endTime;);
    },
  });
  const notes = createNotes(eventCount).map((note, index) => ({ ...note, conflictKeys: [`note/${index}`] }));
  await store.commitAtomic(notes);
  await store.waitUntilSynced();
  expect(timedIds.size).toBeLessThan(eventCount);

  await store.commitAll(notes.slice(0, 1));
  await store.waitUntilSynced();
  expect(await readServerLog(storeId, node.url)).toHaveLength(eventCount + 1);
});

/** Returns a chain whose reducer advances a fake clock by timing.runDurationMs. */
function createTimedChain(runDurationMs: number) {
  const timing = { elapsedMs: 0, runDurationMs };
  const clock = vi.spyOn(performance, "now").mockImplementation(() => timing.elapsedMs);
  onTestFinished(() => clock.mockRestore());
  const [pending, queue] = [new PendingList("device", undefined), new TentativeQueue()];
  const scratch = new ScratchView(new Layer(new StoredView()));
  queue.term = 1n;
  const chain = new Chain({
    app: {
      reduce(_, { seq }) {
        if (seq > 0) timing.elapsedMs += timing.runDurationMs;
      },
    },
    pending,
    scratch,
    queue,
    send() {},
    reportError() {},
    failConnection() {},
    canPush: () => true,
    hasReachedBase: () => true,
    areCopiesExcluded: () => true,
    holdVersion: () => false,
  });
  const commitNote = (id: string) =>
    pending.add(createRecord({ clientId: "device", id, type: "note", dataJson: "1", conflictKeys: [id] }), {});
  return { chain, pending, scratch, timing, commitNote };
}

test("the timing of a backlog ends once a push has reached its limit", () => {
  const { chain, scratch, timing, commitNote } = createTimedChain(50);
  commitNote("slow");
  chain.advance(0, 0);
  expect(timing.elapsedMs).toBeGreaterThan(1000);

  scratch.reset();
  chain.receiveOffer({ chain: 1n, term: 1n, number: 1n, minSeq: 0n, minRevision: 0n, firstIndex: 0n });
  timing.elapsedMs = 0;
  chain.advance(0, 0);
  expect(timing.elapsedMs).toBe(50);
});

test("the timing of a backlog ends once the answer to an offer has reached its limit", () => {
  const { chain, pending, scratch, timing, commitNote } = createTimedChain(0.001);
  for (let index = 0; index < 100; index++) commitNote(String(index));
  chain.advance(0, 0);

  // Another writer's event resets scratch too.
  scratch.reset();
  chain.receiveOffer({ chain: 1n, term: 1n, number: 1n, minSeq: 0n, minRevision: 0n, firstIndex: 0n });
  commitNote("later");
  timing.runDurationMs = 5;
  chain.advance(0, 0);
  expect(timing.elapsedMs).toBeLessThan(3000);
  expect(pending.events.at(-1)?.sent?.isWidened).toBe(true);

  for (const event of pending.events) {
    pending.resolve(event, { kind: "dropped", record: event.original, isReplaced: false, reason: "" }, 0);
    chain.recordResolution(event);
  }
  commitNote("after the backlog");
  chain.advance(0, 0);
  expect(pending.events.at(-1)?.sent?.isWidened).toBe(false);
});
