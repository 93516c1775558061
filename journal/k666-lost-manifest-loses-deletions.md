# K666: a partial restore opens a deleted store if every record of its deletion is lost

Status: open

**Found** during the fix of [K660](k660-partial-restore-opens-deleted-store.md).

**Symptom.** Delete a store, remove its partition's manifest, and run `restore --allow-partial`. The store is empty and accepts pushes.

By reading, a store also opens, with the events of earlier runs, if a repacked run loses both its index and that of its condensed run, or if the lost index is of an upload by version 0.4.0.

**Cause.** No readable index has the deletion.

**Mitigation.** If the heads of a run or a manifest are lost, `verify`, `restore` and `init --from` say that deletions may be missing, also in the refusal that precedes `--allow-partial`. `--deleted-stores` keeps such stores deleted. The warning also appears if the manifest has a copy of every lost deletion, because a reader cannot tell that.

**Tests.** `TestPartialRestoreWarnsOfLostDeletions`, and the expected failure `TestKnownBugPartialRestoreKeepsADeletionWhoseManifestIsLost`.
