# K397: a wiped node replaces the stopped node whose address it gets

Status: fixed

**Found** by an independent tester of the fixes of [K363](k363-reused-address-duplicates-node-id.md) and [K366](k366-wiped-node-takes-dead-node-id.md). Nodes 4 and 5 restart at other addresses, as containers do. Node 5 starts first, at node 4's former address, with its peer file and an empty disk. It gets the ID 4, and node 4 exits. So one lost disk takes the data of two nodes out of service.

**Cause.** `ResolveSender` in `internal/core/startup/request.go` ignores the ID in the peer file unless the map lists that node at the address.

**Fix.** The join waits if the peer file names one member, and the address another. Once that one has moved, the empty disk gets a new ID. Without a peer file or `--node-id`, it cannot be told from a replacement, and still gets the listed ID.

**Tests.** `TestWipedNodeDoesNotReplaceTheNodeWhoseAddressItGets` fails without the fix. `repro/replication/wiped-container-takes-other-id` holds with and without its control.

**Cost.** To replace a node with the machine of another member, delete that machine's peer file first.
