# K267: after a drain during an outage, the returned node cannot substitute for a voter

Status: open

**Found by** an independent tester of the fix for [K230](k230-stalled-move-shares-domain.md), which causes it and names it as a cost. It breaks R1 with E10 (after a second failure before readmission, a running majority resumes on an operator's assertion).

**Steps.** Kill node 2 of three. Join node 4 and drain node 1. Kill node 3, start node 2 with its intact disk, and run `lineal admin assert-disk-current`.

**Expected.** Every store accepts a push, as it does without the drain. **Actual, in 3 of 3 runs.** None of 60 does, and the command refuses. With four initial nodes, 33 of 65 groups stop in 2 of 2 runs, and commit 5cb4fc9 resumes all in 2 of 2.

**Workaround.** Start node 3, or run `accept-data-loss --gone 3`. Each of two voters holds every commit, and that command lost no acknowledged event in 2 of 2 runs.

**Cause.** `promoteLearner` (`internal/core/replication/exclusion.go`) removes the excluded replica before it exchanges the voters 1, 3 for 3, 4. Node 2 learns of that removal from node 4 and deletes its copy, although no leader can send it a snapshot. A substitution needs an intact learner.

**No fix was attempted.** These were rejected by reading:

- Adding the silent node again after the exchange gives it a new replica ID without data, which cannot substitute either.
- Delaying the exchange until the node returns makes moves hold their slots again ([K240](k240-stalled-moves-block-rebuild.md)). Delaying only the start of a move leaves the moves that are in progress at the failure.
- Undoing K230 lets one failure domain acknowledge alone, which is worse.

**Test.** `repro/replication/moved-group-refuses-assertion` is expected to fail.
