# K667: a reinstalled device's snapshot downloads 30 times as much as the whole log

Status: fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A phone commits 80,000 positions, and a worker publishes a snapshot. The app is reinstalled with the same client ID and `isViewShared`, on a link of 4 Mbit/s with a round trip of 100 ms. It downloads 17 to 19 MB, and its view is empty for 45 to 49 s. Without `isViewShared`, it reads the whole log in 3 s, as 0.57 MB. 0.4.0 takes the snapshot in 1.5 s, as 0.37 MB.

**Script.** `sdk-changes/snapshot-is-larger-than-log`

**Cause** (commit 61d5e5f9, the fix of K487). Before the installation, the device reads up to `recoverySize` of its skipped events, as sequential JSON pages (`sdk/client/src/snapshot/own-events.ts:27`; in Go, by reading, `client/snapshotown.go:29`). Those are far larger than the log's compressed blocks, and the choice between the snapshot and the log omits them (`sdk/client/src/store/snapshot-loader.ts:112`). A restart repeats that download, so by reading, a device that runs only briefly never finishes.

**First fix.** The choice added 128 bytes for each skipped own event to the snapshot's size, so this device read the log. One that still took the snapshot waited for its events, again after each restart.

**Fix.** The device [reads them after the installation](own-event-backfill.md), compressed and across restarts. The script's view arrived after 1.3 s and 0.20 MB. With the events, the device downloads 1.56 MB (one run each, on a busy machine).

**Tests.** `TestOwnEventsAreReadAfterTheSnapshotAndAcrossRestarts`, `TestBackwardPageIsCompressedOnRequest`, and "reads the skipped events of its client after the snapshot" in `snapshots.test.ts`. They replace the two tests of the estimate.
