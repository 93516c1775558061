# K363: a reused peer address gives two running nodes one ID

Status: open

**Found** by an independent tester of the operator's tools. Node 4 is stopped. A new node joins at its address without `--node-id`, and node 4 starts on its intact disk at another address. The new node is cut off for some seconds, and then node 2 is on its side of that network partition. Both processes run as node 4, both sides have a majority, and 32 of 60 stores acknowledge one `seq` for two events.

**Cause.** `admitNode` in `internal/core/placement/requests.go` takes a join at a listed address for that node after a lost disk. Nothing fences the earlier disk, and no node logs the duplicate. Each process reports its own address, so the map alternates between them, and a peer that cannot reach one dials the other ([K66](k066-stale-peer-address.md)). The manual forbids two processes with one ID, but here the cluster assigns it.

A network partition is not needed. With a SIGTERM and restart of one of the other nodes every 2 to 6 s, 2 of 5 runs acknowledged a `seq` twice, and one lost 206 of 16,180 events.

**Fix.** None attempted. Peers could accept only one start of a node at a time, and make a displaced one compare its state again or exit. Until then, pass an unused `--node-id` to a new node, which the cluster refuses at a listed address.

**Test.** `repro/replication/reused-address-duplicates-node-id`.
