# K385: a directory at `PATH-shm` breaks copies and deletions of a device's files

Status: open

**Found** by an independent tester of the first fix of [K343](k343-sqlite-reader-after-copy.md), which caused it; no release had it.

**Symptom.** After a Node.js device ended by SIGTERM, `rm -f PATH PATH-wal PATH-shm` failed. A script that copied these files in alphabetical order stopped before `PATH-wal`, and its copy opened with 0 of 10 commits. Both work with release 0.2.0.

**Cause.** `PATH-shm` was a directory while the store was open, and after any fatal signal.
