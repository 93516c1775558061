# K44: a true `assert-disk-current` and one lost disk emptied most stores
Status: fixed

**Found by** an independent tester of replication. One disk was wiped a second into the command, and 83 to 92 of 100 stores were empty. In some runs stores also stayed unreadable after `accept-data-loss`.

**Cause.** If a voter had failed before an excluded node was readmitted, the command reset the group. That gave every replica a new ID, and a replica that heard of it deleted its data before it had a snapshot.

**Fix, for the assertion.** It resets nothing now. The learner substitutes for the silent voter (`replication/substitution.go`): Raft is given the silent voter's vote or acknowledgement once all running replicas have given theirs. The leader uses that only to commit the learner's promotion, starts a new term, and only then serves. No ID changes, no data is deleted, and no state must survive a restart.

**Fix, for `accept-data-loss`,** which still resets (`replication/reset.go`).
- Another voter keeps its log and its stores under the new ID until a snapshot replaces them. A replica outside the new membership is deleted only after that has committed an entry.
- Those voters count as lost until they have the snapshot. They used to count as complete once they had voted. After the loss of the source the group then had no electable replica and no reported loss, which explains the unreadable stores.
- The source stores that it is one, and the command returns once that is synced.
- If only damaged copies are left, the most recent one continues as the only voter. They used to be erased.
- The command missed a group whose leader had not yet noticed its lost majority, or whose wiped nodes had not yet decided that the cluster was not new, and still reported success. The new tests found both.

**Options and failed attempts.**
| Option | Verdict |
|---|---|
| Keep the reset for the assertion, and delay the deletion | Every partition needs a snapshot, and devices reconnect although nothing was lost. |
| Treat the remaining voter's whole log and a forced membership change as committed | If that disk is then lost, the learner has applied entries that the returning voter lacks. |
| Substitute, and promote the learner after the first commit | A lost disk in between leaves commits on a learner alone, and no electable replica. The model shows it (`IGNORE_PROMOTION_IN_FIRST_COMMIT`). Raft refuses a change before the term's first commit, so its check is off; the callers make the same ones. |
| Commit the end of an unfinished exclusion first | The same stall, found by the simulator. Both changes now commit together. |
| Let the leader commit first | A leader that failed at that moment had applied entries that the others then abandoned. The learner now learns of the commit first. |

A power loss of the learner together with the leader's failure can still abandon a commit that no client has seen. A follower therefore rebuilds its replica if an append contradicts one of its committed entries.

**Tests.** `TestDiskLossDuringAnAssertionLosesNothing`, `TestAbandonedAssertionYieldsToALaterOne`, `TestLossOfTheSourceDuringAResetKeepsTheOtherCopy`, `TestLossOfTheOnlyCopyDuringAResetCanBeAccepted`, `TestReplicaOutsideAResetIsDeletedOnlyOnceAMajorityHasTheData` and `TestResetKeepsTheStoresOfTheMostRecentDamagedReplica` fail at 0ceb210, with their helper adapted to its planner. `spec/recovery.pml` has `WITH_SUBSTITUTION`. The simulator runs both commands with restarts and wiped disks (`outages.go`); its accepted losses lose no event, so that the checker applies. The script holds with and without its control, and no store needed `accept-data-loss`.

**Cost.** The assertion refuses if the excluded node has lost its data, or is no longer a replica: it may have forgotten an earlier substitution. `accept-data-loss --gone` then continues from the remaining voter. The remaining voter's node must run this version. Replica records have one new field.

[K215](k215-loss-ignores-damaged-replica.md) merges a more recent, damaged replica into an intact one that lags.
