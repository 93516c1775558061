# K516: an incremental snapshot kept the blocks of a former generation

Status: fixed

**Found** by reading, while the generation was added to every read.

**Symptom.** A replica from before a revival or an accepted loss kept its sealed blocks if the new log had the same records, and so kept the lost topics and commit times for good. It was shown in a test of the storage, not on processes.

**Cause.** The inventory compared cursors only.

**Fix.** It also compares [the generation](store-generation.md). The cost: a replica that has missed a restore or an accepted loss gets all blocks of its partition again.

**Test.** `TestReplicaFromBeforeARevivalTakesTheWholeNewLog` in `internal/storage`.
