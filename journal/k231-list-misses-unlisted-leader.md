# K231: after a cancelled move, the store list and the feed miss partitions that have a leader

Status: fixed

**Found by** an independent tester of the core, by reading the code. It breaks S20 and S21 (the list has each store, and the feed continues for partitions that have a leader).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a. Kill node 2, and start to drain node 1. Restart nodes 3 and 1, one at a time. Wait for `--rebuild-delay`.

**Expected.** The list and the feed have all 60 stores, which all accept pushes. **Actual, in 3 of 3 runs.** Both have 35, and then answer 503: `7 partitions have no reachable leader`.

**Cause.** The move of K230 has made node 4 a voter, and the restart makes it the leader. Once node 2 is lost, `delaysRebuild` cancels the move, although node 2 has no successor, and the map no longer lists node 4. `groupByReplica` (`internal/server/node/storepoll.go`) asks only the nodes in the map, and only a leader answers.

**A second trigger.** The fix of K240 (3d8fcad) lets that move finish, but `settleMoves` cancels others. Run 7 nodes with 64 partitions, drain one, and kill all during the moves. Start the metadata group's nodes, activate the drained node, and start the rest without it after 17 s. A destination then leads while the source is down. The list and the feed missed partitions that had a leader in 5 of 5 runs, and in 0 of 5 with the fix.

**Fix.** The controller records a reporting leader that is outside the assignment in `assignment.UnassignedLeader`, and `Map.Replicas` includes it. That also serves remote reads, marks, steering and the description of a store, which had the same gap. Raft's targets and the planner do not read the field. A handover to a listed voter was rejected, because it fails while those voters avoid leadership.

**Test.** `TestMapListsTheLeaderAfterACancelledMove` in `internal/core/placement`.

**Cost.** One version of the map when such a leader appears, and one when it goes. The leader is listed after its next report and the next plan, so this needs a controller. Version 0.2.0 ignores the field.
