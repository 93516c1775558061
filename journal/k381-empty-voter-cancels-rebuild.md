# K381: a voter that keeps losing its disk cancels its own rebuild

Status: fixed

**Found** by an independent tester of the fix of [K342](k342-empty-crash-loop-prevents-rebuild.md), whose test had almost no data. One of three nodes restarted with an empty directory every 3 s, and its successor had a slower link. After 100 s no replica had moved (R10), and one leader had sent 850 MB. The rebuild of a dead node took 25 s.

**Cause.** The node returned too soon for an exclusion, and was refilled before each crash. Each loss of acknowledged entries restarts the leader's term, which cancels the successor's snapshot. [K351](k351-rebuild-deletes-last-copy.md) removes such a source only if it is a learner.

**Fix.** After its second loss during a move, the source is excluded like a silent voter (`shouldDemoteEarly` in `internal/core/replication/reconfigure.go`), and then removed. One loss is not enough, because a restored disk soon catches up.

**An even number of voters** excludes none, because that would shrink its majority. With `--replica-count 4`, the same steps still prevented the rebuild in 2 of 2 runs. There the leader now keeps its term, and leaves the source unrepaired (`shouldSkipRefill`). The source's stale match index is as safe as before the loss was noticed: it votes only once it has caught up. It is refilled as soon as the move is cancelled or the other voters are no majority.

**Tests.** `TestRebuildFinishesWhileAVoterKeepsLosingItsDisk` and `TestRebuildFinishesWhileOneOfFourVotersKeepsLosingItsDisk` each fail without their fix. `TestSourceThatKeptLosingItsDiskIsRefilledOnceItsVoteIsNeeded` covers the way back. `repro/replication/empty-voter-cancels-rebuild` held with three replicas; four were tested only in the simulated cluster.

**Cost.** The partition has one intact voter fewer until the successor has its copy.
