# K311: a node keeps acknowledging after its data directory was deleted

Status: open

**Found** by a tester of the core, by reading the handling of storage errors. The data directory of one of three nodes was deleted while the node ran. After 30 s it logged "storage background operation failed" without a file name. It stayed ready, and the status listed no problem. With a second node stopped, 16 of 16 pushes were acknowledged and stored on one disk only (B3, R7, R9). A single node also acknowledged every push for the 53 s of a run, so its next start would have none of them. 0.2.0 does the same.

**Cause.** The write-ahead log writes and syncs its open, unlinked segment, which grows if no next one can be created. `reportBackgroundError` (`internal/storage/pebblekv/failure.go`) fails the engine only for `ENOSPC`, `EDQUOT`, `EIO` and `EROFS`, so Pebble retries the flush for ever. By reading, `EACCES` and `EUCLEAN` are retried in the same way.

**Fix.** None was attempted. Failing on `ENOENT` would still leave the 30 s before the first flush; a check of the segment's link count would not.

**Test.** `repro/replication/deleted-directory-keeps-acknowledging`.
