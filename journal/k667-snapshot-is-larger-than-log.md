# K667: a reinstalled device's snapshot downloads 30 times as much as the whole log

Status: open

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A phone commits 80,000 positions, and a worker publishes a snapshot. The app is reinstalled with the same client ID and `isViewShared`, on a link of 4 Mbit/s with a round trip of 100 ms. It downloads 17 to 19 MB, and its view is empty for 45 to 49 s. Without `isViewShared`, it reads the whole log in 3 s, as 0.57 MB. 0.4.0 takes the snapshot in 1.5 s, as 0.37 MB.

**Script.** [`repro/sdk-changes/snapshot-is-larger-than-log`](../repro/sdk-changes/snapshot-is-larger-than-log/README.md)

**Cause** (commit 61d5e5f9, the fix of K487). Before the installation, the device reads up to `recoverySize` of its skipped events, as sequential JSON pages (`sdk/client/src/snapshot/own-events.ts:27`; in Go, by reading, `client/snapshotown.go:29`). Those are far larger than the log's compressed blocks, and the choice between the snapshot and the log omits them (`sdk/client/src/store/snapshot-loader.ts:112`). A restart repeats that download, so by reading, a device that runs only briefly never finishes.
