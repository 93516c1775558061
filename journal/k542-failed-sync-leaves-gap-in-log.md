# K542: after a failed sync, a restart builds on a record that is not on the disk

Status: fixed

**Found** by an independent tester of durability, with `durability/failed-sync-leaves-gap-in-log`. A single node exits after a failed fsync, restarts and loses power. From then on its write-ahead log has a gap, and it exits at every start.

**Cause.** Linux keeps the pages of a failed fsync in its cache, marked as clean. The restart read the record from there, its own fsync wrote nothing, and a new segment continued after the record.

**Fix.** Unless `SYNCED` shows that its sync succeeded, a start writes the last record again, to its new segment. Recovery skips the repetition. Rewriting it in place was rejected, because that relies on the file system's state for the blocks that have failed.

**Elsewhere.** I expected the same of Pebble's manifest, and wrote a copy at each start. The test passed without it: Pebble writes a new manifest before it deletes any table. `TestRestartAfterAFailedManifestSyncSurvivesAPowerLoss` keeps that true across upgrades. A table whose sync failed is in no manifest. The peer file and the watermark file are renamed only after their sync, and their directory is synced.

**Test.** `TestRecordOfAFailedSyncLeavesNoGap` fails without the fix.

**Cost.** A start after a crash may write one record more, instead of syncing the last segment.
