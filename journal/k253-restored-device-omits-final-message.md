# K253: after a restore of the device, a shown event gets no final message

Status: open

**Found** by an independent tester of the fix for [K224](k224-confirmed-event-reported-as-dropped.md). A stream shows a pending event, and the device's file is restored from before that commit. If the event was never pushed, or was dropped, the resumed stream gives only `rollback`, in both SDKs. S18 promises `confirmed`, `dropped` or `refused`. The consumer's lists stay correct.

It precedes that fix, except that a device with 4,096 drops gave `dropped` instead, but also for confirmed events.

**Cause.** The restored storage has no record of the event, so `reportDrops` skips it.

**Why it is open.** If the event was never pushed, no message is safe. The device and the server are in the same state whether the later file was overwritten or is an offline copy, which C15 permits. That copy can still get the event confirmed, so `dropped` may be wrong, and a tombstone would destroy its commit.

If the event was dropped, the server has a tombstone. Reporting that needs a request for the outcome of an event ID, and cursors that keep such IDs without a time limit. It was not attempted.

**Test.** "a shown event that a restore has removed gets a final message" in `sdk/client/test/stream-drops.test.ts` is an expected failure.
