# K307: a joined node that no peer can reach is ready

Status: fixed

**Found** by a tester of the core, beside [K306](k306-unreachable-node-never-rebuilt.md). A node joined three others while its peer port refused all connections, as with a missing firewall rule or a wrong `--peer-address`. After 15 s it answered `/readyz` with 200, and 48 of 48 pushes through it failed (R15). A load balancer would send it its share of all requests.

**Cause.** The answer to a join returns over the request's own connection, so the join succeeds. The node then receives nothing. `isSilent` (`internal/core/health/link.go`) needs one earlier probe of the neighbor, so the state never becomes `cut_off`. The node also gets no replica, so none lacks a leader and `CheckSettled` passes.

**Fix.** A node without replicas first becomes ready only while the controller's messages reach it, and `/readyz` names its peer address until then. A later cut is covered by `cut_off`.

**Rejected.** Counting a neighbor that has never sent a probe as silent: nodes of the first release send none. Accepting contact with any peer: two added nodes behind one firewall reach each other.

**Test.** `TestJoinedNodeIsNotReadyUntilItsPeersReachIt` fails without the fix. The script held with and without its control.

**Cost.** A node without replicas that starts while the metadata group is down is not ready until that returns, although it could relay.
