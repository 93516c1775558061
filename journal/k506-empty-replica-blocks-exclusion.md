# K506: an emptied node keeps a dead one from being excluded or removed

Status: fixed

**Found** by an independent tester of replication. In a random test of `accept-data-loss` with five replicas, a partition that had kept its majority never released the gone node.

**How it showed.** Two of five nodes failed together. One returned at once with an empty disk, and the other stayed down. The three intact replicas kept committing, but the dead node stayed a voter, the empty replicas waited for it, and `lineal admin remove` was refused for as long as it was repeated. A restart of any intact node then stopped the partitions.

**Script.** `membership/empty-replica-blocks-exclusion`.

**Cause,** by reading. `findSilentNodes` renews the contact time of each peer with `sharedGroupCount == 0`. That count comes from the members of the node's replicas, and an empty replica has none. `findFollowerToExclude` counts a live voter that does not list a node as silent as one that hears it. So the exclusion waits for the refill, and the refill for the exclusion.

**Fix.** A node reports as silent every peer that it watches, which includes those that its empty replicas probe. The model needs no change, because it allows an exclusion at any time.

**Cost.** None.

**Test.** `TestEmptyReplicaDoesNotPreventAnExclusion` fails without the fix. The script holds with and without its control.
