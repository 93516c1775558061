# K419: a backup fails if its directory's parent cannot be listed

Status: fixed

**Found** by an independent tester of the operator's tools. A backup into the user's own empty directory, below one of root with mode 0711, copied all data and then failed without a manifest. A new subdirectory of that directory works. Release 0.2.0 fails too.

**Cause.** `writeManifest` in `internal/server/backup/manifest.go` opens the parent directory to sync it, also if the backup did not create its directory.

**Fix.** The backup skips the sync of a parent that it may not open. Syncing only a parent in which it created the directory would still fail below mode 0733. If a power loss then removes the entry, the whole backup is missing, never a part of it.

**Test.** `TestManifestIsWrittenBelowAnUnreadableDirectory`, which failed before the fix.
