# K307: a joined node that no peer can reach is ready

Status: open

**Found** by a tester of the core, beside [K306](k306-unreachable-node-never-rebuilt.md). A node joined three others while its peer port refused all connections, as with a missing firewall rule or a wrong `--peer-address`. After 15 s it answered `/readyz` with 200, and 48 of 48 pushes through it failed (R15). A load balancer would send it its share of all requests.

**Cause.** The answer to a join returns over the request's own connection, so the join succeeds. The node then receives nothing. `isSilent` (`internal/core/health/link.go`) needs one earlier probe of the neighbor, so the state never becomes `cut_off`. The node also gets no replica, so none lacks a leader and `CheckSettled` passes.

**Fix.** None was attempted. Readiness could require contact with a peer, if the map has one.

**Test.** `repro/replication/unreachable-joined-node-is-ready`.
