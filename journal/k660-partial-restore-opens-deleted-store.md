# K660: a partial restore opens a store whose deletion was in a lost pack

Status: open

**Found** by an independent tester of the archive.

**Symptom.** Push an event, wait for its upload, and delete the store. Remove the newest pack, and run `restore --allow-partial`. The store is open with its event, and the command named only the missing pack.

**Cause.** Only the heads in a run's index record a deletion. Without them, the store's head of an earlier run counts.

**Mitigation.** If the heads of a run or a manifest are lost, `verify`, `restore` and `init --from` say that deletions may be missing, also in the refusal that precedes `--allow-partial`. `--deleted-stores` keeps such stores deleted.

**Tests.** `TestPartialRestoreWarnsOfLostDeletions`, and the expected failure `TestKnownBugPartialRestoreKeepsADeletionWhosePackIsLost`.
