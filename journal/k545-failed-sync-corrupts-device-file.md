# K545: a failed sync, a reopen and a power loss corrupt a device's file

Status: fixed

**Found** by an independent tester of durability. A commit's fsync failed on an exhausted thin volume. After a reopen and a power loss, every open failed with `database disk image is malformed`, so 35 pending events never uploaded. Script: `durability/failed-sync-corrupts-device-file`.

**Cause.** Linux keeps the pages of a failed fsync cached, and marks them clean. The reopen recovered those frames of the WAL, and its checkpoint copied them into the main file. After the power loss, the WAL ended before them, so its older pages hid a part of the newer ones. The Go SDK has the same steps.

**Fix.** Before their first checkpoint, both SDKs write the WAL over itself and sync it, under SQLite's lock. If that fails, the file is read-only, as on a full disk. A driver without access to the file, such as Expo's, truncates the WAL before its first write instead.

**Rejected.** Only truncating the WAL after the checkpoint leaves a power loss during that checkpoint. That window remains for other drivers, and for the checkpoint that SQLite makes at a close if the rewrite has failed too. Dropping the cached pages needs `posix_fadvise`, which is only advice.

**Cost.** One more sync at each open, and a copy of the WAL after a crash.

**Test.** `TestRecoveredWALIsWrittenAgain` in `client`, and the two tests of a recovered WAL in `sqlite-file.test.ts`. They check the writes; only the script has a real failed sync, and only with TypeScript.
