# K667: a reinstalled device's snapshot downloads 30 times as much as the whole log

Status: partly fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A phone commits 80,000 positions, and a worker publishes a snapshot. The app is reinstalled with the same client ID and `isViewShared`, on a link of 4 Mbit/s with a round trip of 100 ms. It downloads 17 to 19 MB, and its view is empty for 45 to 49 s. Without `isViewShared`, it reads the whole log in 3 s, as 0.57 MB. 0.4.0 takes the snapshot in 1.5 s, as 0.37 MB.

**Script.** `sdk-changes/snapshot-is-larger-than-log`

**Cause** (commit 61d5e5f9, the fix of K487). Before the installation, the device reads up to `recoverySize` of its skipped events, as sequential JSON pages (`sdk/client/src/snapshot/own-events.ts:27`; in Go, by reading, `client/snapshotown.go:29`). Those are far larger than the log's compressed blocks, and the choice between the snapshot and the log omits them (`sdk/client/src/store/snapshot-loader.ts:112`). A restart repeats that download, so by reading, a device that runs only briefly never finishes.

**Fix.** In both SDKs, the choice asks for the client's event count, and adds 128 bytes for each skipped one, up to `recoverySize`, to the snapshot's size. The script's device now reads the log, which also gives it its own events: 0.57 MB in 2.4 s (one run, on a busy machine). Counting the events without reading them was rejected, because a restore could then lose their only copy ([K487](k487-snapshot-hides-lost-own-events.md)). The own log also has only one discarded range, before its events, so a device that shares its client ID with another storage would discard its own retained events at each snapshot. Reading them after the installation needs gaps in that log, and was not built.

**Cost.** One more request before a snapshot's download.

**Limits.** The 128 bytes are only an event's JSON framing, because the device does not know the size of the uncompressed data. So the snapshot can still be the larger download if that data compresses well. A device that takes a snapshot still reads up to `recoverySize` plus the framing before its view appears, and a restart repeats that. A device that chooses the log needs the archive for evicted events.

**Tests.** `TestSnapshotIsDeclinedIfOwnEventsMakeItLargerThanTheLog`, and "reads the log if the events of its client would make a snapshot the larger download" in `snapshots.test.ts`.
