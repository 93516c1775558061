# K412: a tab without a server livelocks an owner with a slow callback

Status: fixed

**Found** by an independent tester of the fixes, in Chromium. It is a gap in the fix of [K394](k394-slow-callback-livelocks-tabs.md).

**Symptom.** A store has 8,000 events. The owner's `onConfirmed` takes 2 ms for each. A second tab has no `server`. The second tab is at seq 0 after 60 s, and `onConfirmed` has got seq 1 four times, in 2 of 2 runs.

**Cause.** The tab without a server takes over from the busy owner and then yields. It discards no work, so its timeout never grows.

**Fix.** A takeover that ends with a yield counts as a lost term. The tab's timeout grows fourfold until another tab has stored progress. The same holds for a tab that yields because its reducer fails.

Forbidding such a tab to take over was rejected: an app without any server needs an owner for its callbacks and rebuilds too.

**Test.** "a tab without a server lets the owner complete a call of 7 s" in `tab-faults.test.ts` failed without the fix. The script `repro/sdk/serverless-tab-livelocks-owner` and its control hold.

**Cost.** The owner still repeats a long call after each takeover, until the timeout exceeds it.
