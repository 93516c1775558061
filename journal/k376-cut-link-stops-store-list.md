# K376: in a large cluster, a cut link stops the store list and the change feed

Status: fixed

**Found** by an independent tester, by reading, and shown in 3 of 3 runs on twelve nodes. One node could not connect to one leader. Its store list lacked that leader's stores and ended with 503, "2 partitions have no reachable leader", and the status named no problem. Pushes to those stores through the same node succeeded and repaired the list, but 45 s later it failed again. By reading, the change feed omits the same partitions.

**Cause.** Beyond nine nodes, some pairs are no neighbors. The monitor probes such a link only after `RecordSend`, which the engine calls for Raft and relay messages. Calls bypass the loop, so they never start the search for a detour.

**Fix.** A call whose connection fails, or that has no reply after 300 ms, makes the monitor probe the direct link, and then search for a detour as for any request. A forwarded probe makes the callee check its own direction, for the replies. A link with a detour is probed until it works again, so later calls succeed at once and the status names the link.

**Tests.** `TestCallsTakeADetourBetweenNodesThatAreNoNeighbors` fails without the fix. Its first version did not, because the pings after the start had revealed the cut. `TestUnansweredCallFindsADetourThatLastsAsLongAsTheCut` covers each direction.

**Rerun.** `repro/replication/cut-link-stops-store-list` held with and without its control.

**Cost.** Calls in about the first second still fail, and the client must retry: not every call may be repeated. Each end of a cut link sends 20 probes a second for as long as the cut lasts.
