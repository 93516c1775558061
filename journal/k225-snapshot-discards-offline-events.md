# K225: after a snapshot, the latest events are not readable offline

Status: fixed

**Found** by an independent tester of the clients. A device that had synced through a snapshot could not read even the last event offline, in both SDKs and without a fault.

**Cause.** `installSnapshot` in `client/snapshot.go` and `sdk/client/src/store/replica.ts` emptied the retained events, and nothing fetched those before the snapshot's cursor. By the same code, a `retainedSize` that covers the whole log no longer permitted an offline rebuild; that was not run.

**Fix.** Beside the parts, a device downloads the last `RetainedSize` bytes before the snapshot's cursor, and one checkpoint stores both. The API has no range in bytes, so the device reads backward by blocks, and checks each against the hash of the next. Estimated ranges caused [K251](k251-snapshot-events-never-finish.md) and [K252](k252-snapshot-downloads-excess-events.md). A device whose raised `RetainedSize` covers the backlog reads the log instead.

An open adds the client's retained events to those for a recovery. The downloaded ones may begin inside an atomic commit of an earlier storage, so the checkpoint has the snapshot's position, and the open skips them.

**Test.** `TestEventsBeforeASnapshotAreReadableOffline`, and "reads the last … bytes offline" in `sdk/client/test/snapshots.test.ts`.

**Cost.** Each snapshot downloads about `RetainedSize` more bytes before compression, plus the rest of the blocks at both ends. A storage that 0.2.0 has emptied fills only with new events.
