# K577: a leader's handover cancels a granted turn

Status: fixed

**Found** by an independent tester of the core, with the script `core/handover-cancels-turn`. After SIGTERM on the leader, a rival committed during a turn.

**Cause.** Turns exist only in the memory of one term, and a handover did not wait for them.

**Fix.** Every planned handover first suspends the grants in its partition, and starts once the turns in use have committed or expired, or after 10 s. A degraded node does not wait. Storing turns in the Raft log would also cover crashes, but would add a synced commit to each turn, and a cancelled turn causes no blind write.

**Test.** `TestHandoverWaitsForAGrantedTurn`, `TestHandoverWaitsForItsPreparerForALimitedTime` and `TestSuspendedTurnsEndWithTheCommitOfTheLastHolder`.

**Cost.** A handover, and with it a shutdown, can take 8 s longer, during which the partition grants no turn. Waiting requests still get new ages at the next leader, and a crash still cancels a turn.
