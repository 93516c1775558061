# K253: after a restore of the device, a shown event gets no final message

Status: fixed

**Found** by an independent tester of the fix for [K224](k224-confirmed-event-reported-as-dropped.md). A stream shows a pending event, and the device's file is restored from before that commit. If the event was never pushed, or was dropped, the resumed stream gave only `rollback`, in both SDKs. S18 promises `confirmed`, `dropped` or `refused`. The consumer's lists stay correct.

It precedes that fix, except that a device with 4,096 drops gave `dropped` instead, but also for confirmed events.

**Cause.** The restored storage has no record of the event, so `reportDrops` removed it from the cursor without a message.

**Fix.** Such an event stays in the cursor. While the device is live, a read asks the new `POST drops` for its tombstone, and reports `dropped` or `refused`. After an empty answer or a failure, it asks again a minute later, because a copy may drop the event at any time.

**What remains has no fix.** If the event was never pushed, no message is safe. The device and the server are in the same state whether the later file was overwritten or is an offline copy, which C15 permits. That copy can still get the event confirmed, so `dropped` may be wrong, and a tombstone would destroy its commit.

Such events stay in the cursor as one range for each open of the store. In TypeScript, the cursor had 118 characters for 20,000 events of one open, and 45,402 for 1,000 opens with one event each. It cannot exceed the header limit, because the SDKs send only its confirmed part; the HTTP API accepts no cursor with pending events.

**Tests.** `TestRestoredDeviceReportsTheDropsOfItsLaterFile`, and "a restored device reports a drop of its later file" in `sdk/client/test/stream-drops.test.ts`, failed without the fix. The latter replaces an expected failure that resumed the stream only offline. A device first learns the event's ID from the cursor, so the new test resumes offline and then online. The unpushed event is an expected failure there.

**Cost.** Reads make that request once a minute while their cursor has such an event, which is for ever if the event was never pushed. A page or a bounded stream waits for it; a live stream [does not](k369-drop-lookup-blocks-live-stream.md). A node of 0.2.0 lacks the path. The browser bundle grew by 0.5 KB, and a search found no unused method in it, so its limit rose from 68 to 69 KB.

**Fix in 0.4.0.** Once the server has answered that it has no tombstone, the stream [ends the event with `unknown`](unknown-stream-message.md). The fault model states the case.
