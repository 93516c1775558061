# K225: after a snapshot, the latest events are not readable offline

Status: open

**Found** by an independent tester of the clients. A device that had synced through a snapshot could not read even the last event offline, in both SDKs and without a fault.

**Cause.** `installSnapshot` in `client/snapshot.go` and `sdk/client/src/store/replica.ts` empties the retained events, and nothing fetches those before the snapshot's cursor. By the same code, a `retainedSize` that covers the whole log no longer permits an offline rebuild; that was not run.

**Test.** [`repro/sdk/snapshot-discards-offline-events`](../repro/sdk/snapshot-discards-offline-events/README.md).
