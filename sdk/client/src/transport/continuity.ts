// A response that skips or repeats events fails its attempt, and the next attempt starts at the last
// position that was delivered. A filter may skip events, so only their order can be checked.
import { LinealError } from "../errors.js";
import { isFilterEmpty } from "../eventstream/advance.js";
import type { Filter } from "../types.js";

/** Throws unless a read with filter that yields eventCount events can cover the log from lowSeq to highSeq. */
export function checkStep(lowSeq: number, highSeq: number, eventCount: number, filter: Filter | undefined): void {
  const skipCount = highSeq - lowSeq - eventCount;
  if (skipCount === 0 || (skipCount > 0 && !isFilterEmpty(filter))) return;
  throw new LinealError("corrupt", `a response has ${eventCount} events between seq ${lowSeq} and seq ${highSeq}`);
}

/** Throws unless the events eventSeqs of a page lead from startSeq to endSeq. */
export function checkPage(
  startSeq: number,
  eventSeqs: readonly number[],
  endSeq: number,
  isBackward: boolean,
  filter: Filter | undefined,
): void {
  let lowSeq = isBackward ? endSeq : startSeq;
  for (const seq of isBackward ? [...eventSeqs].reverse() : eventSeqs) {
    checkStep(lowSeq, seq, 1, filter);
    lowSeq = seq;
  }
  checkStep(lowSeq, isBackward ? startSeq : endSeq, 0, filter);
}
