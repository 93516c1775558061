# K376: in a large cluster, a cut link stops the store list and the change feed

Status: open

**Found** by an independent tester, by reading, and shown in 3 of 3 runs on twelve nodes. One node could not connect to one leader. Its store list lacked that leader's stores and ended with 503, "2 partitions have no reachable leader", and the status named no problem. Pushes to those stores through the same node succeeded and repaired the list, but 45 s later it failed again. By reading, the change feed omits the same partitions.

**Cause.** Beyond nine nodes, some pairs are no neighbors. The monitor probes such a link only after `RecordSend`, which the engine calls for Raft and relay messages. Calls bypass the loop, so they never start the search for a detour.

**Fix.** None attempted.

**Test.** `repro/replication/cut-link-stops-store-list`.
