import { expect, onTestFinished, test, vi } from "vitest";
import { LoopGuard } from "../src/syncstate/loop-guard.js";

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
