# K153: the repair of two damaged nodes stopped partitions

Status: fixed

**Found** by an independent tester of the core, with one flipped bit in a table file on each of two nodes, in different partitions. Under load, some partitions still had no leader after 40 or 60 s in 4 of 6 runs. Either a node had stopped for its repair and was then refused, or it had discarded its database and the status reported a lost majority. In one further run, each node waited for the other. No event was lost.

**Cause.** The repair of a file gave up every replica of the node, also those whose peer was damaged. `CheckRebuild` allowed that, because it skipped the partitions that another node led. A snapshot hides such damage only briefly: the replica's new keys lie in the range of the same block, so it is discarded again.

**Fix.** A node that stops for a repair copies its readable groups into the new database. The others get an empty tombstone, so that they count as lost. `CheckRebuild` examines every partition of the node, and requires intact peers only for those that lose their replica.

**Rejected.** The stricter check alone would make two damaged nodes wait for each other until their writes stall. Without load the script held in 5 of 5 runs, because one snapshot per replica was then enough.

**Limit** (by reading). A node whose database does not open, or whose node keys or Raft keys are unreadable, still gives up all its replicas. If a peer has a damaged file too, the node waits while that peer has a damaged replica, and a replica that is discarded during the refill stops its partition. Two replicas of that partition are then lost, which is outside the fault model.

**Test.** `TestRepairOfAFileKeepsTheReplicasThatAreDamagedOnAnotherNode` fails without the copy, and `TestRebuildLeavesEveryPartitionAnIntactMajority` without the check of led partitions.

**Rerun.** The script held in 12 of 12 runs, and in its control.

**Cost** (not measured). The node reads its whole database once before it stops, and is down while it copies it. The peers send only the damaged partitions.
