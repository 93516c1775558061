import { expect, onTestFinished, test, vi } from "vitest";
import { LoopGuard } from "../src/syncstate/loop-guard.js";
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
