# K385: a directory at `PATH-shm` breaks copies and deletions of a device's files

Status: fixed

**Found** by an independent tester of the first fix of [K343](k343-sqlite-reader-after-copy.md), which caused it; no release had it.

**Symptom.** After a Node.js device ended by SIGTERM, `rm -f PATH PATH-wal PATH-shm` failed. A script that copied these files in alphabetical order stopped before `PATH-wal`, and its copy opened with 0 of 10 commits. Both work with release 0.2.0.

**Cause.** `PATH-shm` was a directory while the store was open, and after any fatal signal.

**Fix.** The SDK no longer touches `PATH-shm`, so a store has the files `PATH`, `PATH-wal` and `PATH-lock`. A record lock replaces the directory; K343 describes it. Its arguments for macOS were not run.

**Test.** "the files and their copies have every commit after …" in `sqlite-file.test.ts` kills a device's process, and failed without the fix. The script (`repro/sdk/shm-directory-breaks-file-copies` in commit 4d857fe) and its control hold.

**Cost.** Without the program `perl`, Node.js has K343 as release 0.2.0 does.
