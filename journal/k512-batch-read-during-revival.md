# K512: `store-events` and the feed served a store whose revival had not ended

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** A batch read returned a part of the events, or `history_mismatch` for a valid cursor. The feed listed the store as live. Script: `archive/batch-read-during-revival`.

**Cause.** As in [K511](k511-backup-during-revival.md).

**Fix.** Both use `StoreState.IsHidden`. The leader's change log reports the store once, when its revival ends. A batch read costs six more point reads for each block.

**Test.** `TestStoreIsDeletedForEveryReaderUntilItsRevivalEnds` in `cmd/lineal`.
