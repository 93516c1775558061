# K517: a merge of damaged replicas opened a half-restored store

Status: fixed

**Found** by reading, while the generation was added to every read.

**Symptom.** `accept-data-loss` during a revival left the store open with a part of its events. It was shown in a test of the storage, not on processes.

**Cause.** A merge dropped all of the partition's values, and so the phases.

**Fix.** It copies the phases of the most recent state machine, and replays the later ones. A phase that is unreadable there is still lost.

**Test.** `TestMergeKeepsAnUnfinishedRevivalClosed` in `internal/storage`.
