# K231: after a cancelled move, the store list and the feed miss partitions that have a leader

Status: open

**Found by** an independent tester of the core, by reading the code. It breaks S20 and S21 (the list has each store, and the feed continues for partitions that have a leader).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a. Kill node 2, and start to drain node 1. Restart nodes 3 and 1, one at a time. Wait for `--rebuild-delay`.

**Expected.** The list and the feed have all 60 stores, which all accept pushes. **Actual, in 3 of 3 runs.** Both have 35, and then answer 503: `7 partitions have no reachable leader`.

**Cause.** The move of K230 has made node 4 a voter, and the restart makes it the leader. Once node 2 is lost, `delaysRebuild` cancels the move, although node 2 has no successor, and the map no longer lists node 4. `groupByReplica` (`internal/server/node/storepoll.go`) asks only the nodes in the map, and only a leader answers.

**Test.** `repro/replication/list-misses-unlisted-leader` shows it.
