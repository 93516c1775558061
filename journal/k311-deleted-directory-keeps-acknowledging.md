# K311: a node keeps acknowledging after its data directory was deleted

Status: partly fixed

**Found** by a tester of the core, by reading the handling of storage errors. The data directory of one of three nodes was deleted while the node ran. After 30 s it logged "storage background operation failed" without a file name. It stayed ready, and the status listed no problem. With a second node stopped, 16 of 16 pushes were acknowledged and stored on one disk only (B3, R7, R9). A single node also acknowledged every push for the 53 s of a run, so its next start would have none of them. 0.2.0 does the same.

**Cause.** The write-ahead log wrote and synced its open, unlinked segment, which grows if no next one can be created. `reportBackgroundError` failed the engine only for `ENOSPC`, `EDQUOT`, `EIO` and `EROFS`, so Pebble retried the flush for ever, also after `EACCES`.

**Fix.** After each sync, and before its acknowledgement, the log checks that the segment's path still leads to the device and inode of the open file. An idle log checks every 1.5 s. A background operation now fails the engine after every system error except the transient ones, such as `EMFILE`.

**Rejected.** Failing on `ENOENT` alone leaves the 30 s before the first flush. The link count misses a directory that is renamed, replaced or hidden by a mount.

**The manifest.** After 0.4.0, a node checks every 5 s that its `MANIFEST` and markers exist and that its checksums are right (`TestIdleEngineFindsADamagedManifest`). That reads up to 4 MB, usually from the page cache.

**Not covered.** A deleted or damaged earlier segment is found only by a start before its release, which follows within 30 s. The [scan](k334-scan-misses-cached-block.md) finds a deleted table.

No check can close that window. A crash can follow the damage at once, and a read gets the page cache, not the damaged medium. A check every 5 s would shorten it for overwritten files only, and would read each segment about three times, so it was not built. The start refuses the damaged log, and the replica is rebuilt from the others.

**Test.** `TestSyncFailsIfARestartWouldNotFindTheLog`, `TestIdleEngineFailsWithoutItsDirectory` and `TestFlushIsRetriedOnlyAfterATransientError`. No test mounts a file system. The script held with and without its control, and is deleted.

**Cost.** One `stat` for each sync.

**Expected failure.** `TestKnownBugRunningEngineMissesADamagedSealedSegment`.
