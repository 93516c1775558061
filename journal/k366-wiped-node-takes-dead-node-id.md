# K366: a node at a dead node's address takes that node's ID after a lost disk

Status: open

**Found** by an independent tester of the operator's tools. Node 4 of five is killed. Node 5 moves to its address and serves there. Then node 5 loses its data directory, keeps its peer file, and starts with the same flags, which have no `--node-id`. It runs as node 4, and 27 of 60 stores wait for node 5.

**Cause.** `planChanges` in `internal/core/placement/controller.go` accepts a reported address that another node has, and `Map.FindMember` returns the lowest ID at an address. The request to join omits the ID in the peer file.

**Fix.** None attempted. The request could name that ID, and the cluster could refuse an ambiguous address. Until then, remove a dead node before its address is used again, or pass `--node-id`.

**Test.** `repro/replication/wiped-node-takes-dead-node-id`.
