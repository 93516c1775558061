# K391: a replaced disk keeps running, because it never gets the map

Status: fixed

**Found** by an independent tester of the fix of [K363](k363-reused-address-duplicates-node-id.md). A new node has taken the ID of stopped node 4 at its address. The operator moves the new node, and starts node 4 unchanged. Both run as node 4 in a healthy cluster. The script checks only the IDs, and no lost event was shown.

**Cause.** A replaced process exits when it adopts the map. But peers send messages to the listed address, where its replacement gets them. Its own check of the listed address ran only at the start, and only with the stored map. A moved node that was cut off during its first second had the same gap.

**Fix.** While no controller answers, a node asks one peer each second for its listed address, in a request that is answered on the same connection. It exits if another process answers there with its ID, unless both have `--node-id`.

**Tests.** `TestReplacedDiskStopsAtItsOwnAddressAfterItsReplacementHasMoved` fails without the fix. `repro/replication/replaced-disk-never-gets-placement` holds with and without its control.

**Cost.** One short connection per node and second while no controller answers.
