# K363: a reused peer address gives two running nodes one ID

Status: fixed

**Fixed** by [stated identity](stated-identity.md). An address confers no ID. `TestAddressConfersNoID` and `TestEmptyDirectoryGetsAnIDFromItsSettingsOrPeerFileButNotFromItsAddress` show it. The rest of this file describes 0.3.0.

**Found** by an independent tester of the operator's tools. Node 4 is stopped. A new node joins at its address without `--node-id`, and node 4 starts on its intact disk at another address. The new node is cut off for some seconds, and then node 2 is on its side of that network partition. Both processes run as node 4, both sides have a majority, and 32 of 60 stores acknowledge one `seq` for two events.

**Cause.** `admitNode` in `internal/core/placement/requests.go` takes a join at a listed address for that node after a lost disk. Nothing fences the earlier disk, and no node logs the duplicate. Each process reports its own address, so the map alternates between them, and a peer that cannot reach one dials the other ([K66](k066-stale-peer-address.md)). The manual forbids two processes with one ID, but here the cluster assigns it.

A network partition is not needed. With a SIGTERM and restart of one of the other nodes every 2 to 6 s, 2 of 5 runs acknowledged a `seq` twice, and one lost 206 of 16,180 events.

**Fix.** A node keeps its ID if it keeps its address or its disk, but not if both differ from the map's. An empty disk at a listed address cannot be told from a replaced one, so it still gets the ID. The node then reports its disk ID, and the map lists it. The controller ignores a report with another address and another disk, and a process that adopts such a map exits. If both disks run with `--node-id`, the operator's statement holds, so an initial node can still move and lose its disk at once.

A node whose address or disk is not listed asks its peers for their maps before its replicas take part, for 1 s, and afterwards until one answers. A moved node also asks its listed address, and does not start if a process with an assigned ID answers there as that node. That needs no controller.

At first those requests for maps omitted the node's settings, so a controller of 0.2.0 never listed a new address. `repro/replication/support/check_upgrade.py` showed that.

[K389](k389-listed-disk-cannot-move.md) was a regression of this fix. [K390](k390-join-takes-id-of-moved-node.md) and [K391](k391-replaced-disk-never-gets-placement.md) were gaps in it.

**Remaining.** Both processes still run while the map cannot list the new disk and the moved node cannot reach the new one. That takes a metadata group without a majority, or a controller of 0.2.0. A process that is cut off from all nodes runs until that ends. A moved node cannot wait for the controller, because the metadata group may need its vote.

**Tests.** `TestDiskCannotTakeItsIDToAnotherAddressAfterItsReplacement` and `TestMovedNodeFindsItsReplacementWithoutAController` fail without the fix. `repro/replication/reused-address-duplicates-node-id` holds with and without its control. `repro/replication/duplicate-node-id-without-controller` shows the remaining case.

**Cost.** One more map version for each new disk of a node that has moved or has no `--node-id`. A start at a new address takes up to 2 s longer. A node cannot move before the map lists its new disk, which takes about 1 s.
