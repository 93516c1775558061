# K662: during an archive outage, a reinstalled device cannot load a snapshot

Status: open

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A phone commits one event, which is later evicted (`--local-history-size`). A worker publishes a snapshot. The archive becomes unavailable, and the app is reinstalled with the same client ID. After 40 s the view is empty, the state is `catching_up`, and there is no last error.

**Script.** [`repro/sdk-changes/snapshot-waits-for-archive`](../repro/sdk-changes/snapshot-waits-for-archive/README.md)

**Cause** (commit 61d5e5f9, the fix of K487). The installation now waits for the client's skipped events (`sdk/client/src/store/snapshot-loader.ts:278`; in Go, by reading, `client/snapshotdownload.go:108`). That read gets 503, and so does the log. Evicted events are in the archive, so the device could count them instead of keeping a copy.
