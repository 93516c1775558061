# K662: during an archive outage, a reinstalled device cannot load a snapshot

Status: fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A phone commits one event, which is later evicted (`--local-history-size`). A worker publishes a snapshot. The archive becomes unavailable, and the app is reinstalled with the same client ID. After 40 s the view is empty, the state is `catching_up`, and there is no last error.

**Script.** `sdk-changes/snapshot-waits-for-archive`

**Cause** (commit 61d5e5f9, the fix of K487). The installation now waits for the client's skipped events (`sdk/client/src/store/snapshot-loader.ts:278`; in Go, by reading, `client/snapshotdownload.go:108`). That read gets 503, and so does the log. Evicted events are in the archive, so the device could count them instead of keeping a copy.

**First fix.** After 5 s of failures, the device installed the snapshot and counted the unread events as discarded. It never read them, and gave up the earlier ones that it held.

**Fix.** The device [reads them after the installation](own-event-backfill.md), and retries until it has them. The script's view arrived after 0.3 s, and after 0.4 s in the control (one run each, on a busy machine).

**Tests.** `TestOwnEventsAreReadAfterTheSnapshotAndAcrossRestarts`, `TestOwnEventsBeforeUnreadOnesAreKept`, `TestSnapshotCountsTheOwnEventsThatCannotBeRead`, and their counterparts in `snapshots.test.ts`.
