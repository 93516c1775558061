# K390: a join takes the ID of a running node that has left its address

Status: fixed

**Found** by an independent tester of the fix of [K363](k363-reused-address-duplicates-node-id.md). While the metadata group has no majority, node 4 moves. Then a new node joins at its former address. All running nodes can reach each other, and both run as node 4. When the controller returned, the node with the data exited in 3 of 3 runs.

**Cause.** Without a controller, a seed answers a join from its own map, which still listed node 4 at the address. Only a starting moved node looked for a second process.

**Fix.** A seed names the address that the listed node has last advertised. The joining node waits while a process answers there with that ID. If no seed has heard from the moved node, the checks of [K391](k391-replaced-disk-never-gets-placement.md) stop that node instead.

At first the seed made the check. That failed in 2 of 2 runs, because the joining node went on to a node that had just restarted.

**Tests.** `TestJoinWaitsForTheMoveOfTheNodeAtItsAddress` fails without the fix. `repro/replication/join-takes-id-of-moved-node` holds with and without its control.

**Cost.** Such a join takes up to 1 s longer if the advertised address is silent.
