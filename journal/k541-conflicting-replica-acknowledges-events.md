# K541: a replica of another history acknowledges events that no other replica stores

Status: partly fixed

**Found** by an independent tester of durability, with `durability/conflicting-replica-acknowledges-events`. All nodes return to old copies and take pushes, and one then starts on its newer disk. It answers with other events, leads, and acknowledges events that the others skip. The manual admitted that for five minutes.

**Cause.** Both histories elected their leader in the next term after the copy. Raft takes entries with the same index and term to be equal, and so did `contradicts`. A follower skipped a commit for another head without a word.

| Option | Result, by reasoning except for the last two |
|---|---|
| Stop a follower that skips a commit | It applies after the commit, so the push is acknowledged already, and the majority would stop instead of the stray replica. |
| A hash chain over the log, or a random ID for each term | Exact, but truncation, snapshots and every append would have to carry it. |
| Skip terms at the end of each comparison, as a sole voter did | A restarted follower would depose its leader. |
| Skip terms in the first campaign of a group in which no running replica has had a leader | Chosen. It replaces the rule for a sole voter. |
| Compare the prefix hashes as soon as a commit is skipped | Added, for histories whose terms are equal all the same. |

The skip is up to 2^19 at first, so two histories share a term about once in 500,000 such accidents. It shrinks with the terms that an epoch has left, to 2^10 after about 25,000 restarts of a whole group. My first version skipped in every restarted replica's first campaign; an answer now says that its sender has had a leader.

If the returning node had been the leader, a follower's probe could reach it first, and that follower stopped too, so the partition lost its majority in 1 of 12 runs. A running replica now ignores a conflicting answer from one that has just started.

**Limit.** With equal terms, as in histories from releases up to 0.4.0, the first push to a store that differs can still be acknowledged by the stray leader before it stops.

**Tests.** `TestHistoryOfEqualLengthStopsTheReplicaAtItsStart` and `TestHistoryWithEqualTermsStopsTheReplicaAtItsFirstSkippedCommit` fail without the fix. `TestMembershipChangeOfAnotherHistoryStopsTheReplica` needs equal terms, so it repeats its nodes' seeds, and now also checks the reason for the stop.

**Cost.** Terms are larger numbers, which take two more bytes in each message.

**Expected failure.** `TestKnownBugLeaderOfAnotherHistoryWithEqualTermsAcknowledgesAPush`.
