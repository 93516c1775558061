# K366: a node at a dead node's address takes that node's ID after a lost disk

Status: fixed

**Found** by an independent tester of the operator's tools. Node 4 of five is killed. Node 5 moves to its address and serves there. Then node 5 loses its data directory, keeps its peer file, and starts with the same flags, which have no `--node-id`. It runs as node 4, and 27 of 60 stores wait for node 5.

**Cause.** `planChanges` in `internal/core/placement/controller.go` accepts a reported address that another node has, and `Map.FindMember` returns the lowest ID at an address. The request to join omits the ID in the peer file.

**Fix.** A request to join or to rebuild names the ID in the peer file, which applies if the map lists that node at the address. Without the file, the node that has moved to the address last is chosen. Refusing an ambiguous address would have made a lost disk need an operator.

**Tests.** `TestWipedNodeKeepsItsIDAtTheAddressOfADeadNode` fails without the fix. `repro/replication/wiped-node-takes-dead-node-id` holds with and without its control.

**Cost.** None measured.
