# K662: during an archive outage, a reinstalled device cannot load a snapshot

Status: partly fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A phone commits one event, which is later evicted (`--local-history-size`). A worker publishes a snapshot. The archive becomes unavailable, and the app is reinstalled with the same client ID. After 40 s the view is empty, the state is `catching_up`, and there is no last error.

**Script.** `sdk-changes/snapshot-waits-for-archive`

**Cause** (commit 61d5e5f9, the fix of K487). The installation now waits for the client's skipped events (`sdk/client/src/store/snapshot-loader.ts:278`; in Go, by reading, `client/snapshotdownload.go:108`). That read gets 503, and so does the log. Evicted events are in the archive, so the device could count them instead of keeping a copy.

**Fix.** In both SDKs, if a page of own events still fails after its 5 s of retries, while a node verifies the snapshot's cursor, the device installs the snapshot and counts the unread events as discarded. A rate limit or a failed network ends only the attempt. The last page may have split an atomic commit, so the run of IDs at its end is counted too.

**Cost.** The script's view arrived after 5.3 s, and after 0.5 s in the control (one run each, on a busy machine). The device does not read those events later, and its own log has no gaps, so it also only counts any earlier events that it held. They appear in `unrecoverableCount` if a restore loses them.

**Tests.** `TestSnapshotCountsTheOwnEventsThatCannotBeRead`, and "counts the skipped events of its client that it cannot read" in `snapshots.test.ts`. Without the fix, the Go device abandoned the snapshot for the log.
