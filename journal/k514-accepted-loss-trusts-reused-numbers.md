# K514: after an accepted loss, a reused sequence number was trusted

Status: fixed

**Found** by an independent tester of replication.

**Symptom.** The survivor was a deposed leader with an uncommitted push. Its event took number 2, which the lost majority had acknowledged for another, and `after_seq=2` and `base_seq=2` were accepted. Script: `core/accepted-loss-trusts-reused-numbers`.

**Cause.** The reset declared the whole log committed, and each store was then cut at its head.

**Fix.** The bootstrap applies the entries beyond the known commit index, and cuts each store before its first such commit in the same write. Advancing Raft's commit index first would lose that knowledge in a crash. The cost: numbers that were acknowledged, but that the survivor did not know to be committed, now need a cursor too.

**Test.** `TestResetCutsBeforeTheUncommittedEventsOfItsSurvivor` in `cmd/lineal`, and `TestResetCutsEachStoreBeforeItsFirstUncommittedEvent` in `internal/storage`.
