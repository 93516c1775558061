# K511: a backup during a revival held the store truncated and open

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** A cluster that started from the backup took pushes after event 1,200 of 5,000. Script: `archive/backup-during-revival`.

**Cause.** The pager read the head and not the phase.

**Fix.** Readers of a replica get a `storage.StoreState`, whose `IsHidden` covers both. A backup also fails, and must be repeated, if the generation of a store changes between two of its pages. It costs one more read for each list of 256 stores.

**Test.** `TestStoreIsDeletedForEveryReaderUntilItsRevivalEnds` in `cmd/lineal`.
