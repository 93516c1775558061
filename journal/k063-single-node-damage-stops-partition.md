# K63: on a single node, one damaged block stopped all stores of its partition, and the status counted none as unavailable

Status: fixed

**Found by** an independent tester of serving, who damaged one store's keys in a table file and read every store.

**Cause.** After a damaged read, the leader stopped serving the partition and waited for its term to end. An only voter is not discarded, so the term never ended.

**Fix.** The leader stops only if the replica is discarded. Otherwise it answers the damaged store's requests at once with a 503 that names the cause, and serves the others. `lineal status` names the damage and counts the partition as at risk. The node stays ready, because it serves what no other node can.

**Test.** `TestDamagedStoreOfASingleNodeCostsNoOtherStore` fails without the fix. The original script holds, with and without its control.

**Cost.** One new message from leaders to relays. A relay of 0.2.0 ignores it, and its request times out.
