# K389: a node's listed disk is refused at a new address

Status: fixed

**Found** by an independent tester of the fix of [K363](k363-reused-address-duplicates-node-id.md). Node 4 joins again after a lost disk, becomes ready, and is stopped at once. On that disk at another address, as in a restarted container, it exits and says that its ID belongs to another directory. The cluster's map lists this very disk.

**Cause.** The start compared the node with its stored map, which was the one from the join and listed the lost disk. The node exited before it could get a newer one, so no restart helps.

**Fix.** If the stored map lists another disk and address, the node holds its replicas back until a map lists it. It exits only if the maps of its peers do not.

**Tests.** `TestDiskCannotTakeItsIDToAnotherAddressAfterItsReplacement` fails without the fix. It used to restart the node at its former address until the move worked. `repro/replication/listed-disk-cannot-move` holds with and without its control.

**Cost.** Such a directory, if it really was replaced, exits only after a peer has answered.
