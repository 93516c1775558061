# K415: a pause beside a stalled disk stops partitions that have two healthy nodes

Status: fixed

**Found** by an independent tester of the core, by reading. The disk of node 3 is stalled, and that node is evicted. After a pause of node 2 for 5 s, 22 or 23 of 48 stores accept no push for as long as the stall lasts (R1). Nodes 1 and 2 are ready, and the status lists no unavailable partition. A restart of node 2 that takes 5 s also stopped 23 stores. Release 0.2.0 has the same bug.

**Cause.** `canRemove` in `internal/core/replication/reconfigure.go` lets a leader exclude a silent voter if the other is close to it. `isCloseToLeader` in `lag.go` accepts the stalled voter: it answers heartbeats, which need no disk, and lacks at most 64 entries, however old they are. So the leader appends the exclusion of node 2, and node 2 commits it on its return. The joint configuration then needs node 3 for every entry, including the readmission of node 2. `hasMajorityContact` counts heartbeats too, so the partition appears available.

**Workaround.** The stores resume when the stall ends. Otherwise kill the stalled node and run `assert-disk-current`.

**Test.** `repro/replication/exclusion-relies-on-stalled-disk` fails, and holds with its control.

**In 0.4.0.** A leader excludes a voter only once the remaining ones have stored an entry within the last second, and appends an empty one to find out. A disk can still stall right afterwards, so a leader that has committed nothing for 5 s reports its partition as unavailable, and names the nodes. `TestVoterIsNotExcludedBesideAStalledDisk` and `TestLeaderReportsThatItCommitsNothing` replace the script, which held.
