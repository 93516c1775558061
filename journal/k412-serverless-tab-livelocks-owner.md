# K412: a tab without a server livelocks an owner with a slow callback

Status: open

**Found** by an independent tester of the fixes, in Chromium. It is a gap in the fix of [K394](k394-slow-callback-livelocks-tabs.md).

**Symptom.** A store has 8,000 events. The owner's `onConfirmed` takes 2 ms for each. A second tab has no `server`. The second tab is at seq 0 after 60 s, and `onConfirmed` has got seq 1 four times, in 2 of 2 runs.

**Cause.** The tab without a server takes over from the busy owner and then yields. It discards no work, so its timeout never grows.

**Test.** `repro/sdk/serverless-tab-livelocks-owner` is expected to fail, and its control holds.
