# Growth of a single node needs an assertion

**Problem.** A copy of a single node's volume from before its growth equals, byte for byte, the volume at the start of that growth. If the members are down, the copy must wait, and the original must serve. Two rules tried to tell them apart by the answers of the nodes in `--join`, and testers broke both.

| Evidence that ends the wait | Result |
|---|---|
| One seed that has yet to join (0.4.0) | A planned node revives the copy ([K491](k491-unjoined-seed-revives-old-disk.md)). |
| Most seeds, or half with the first; no group spreads before such a quorum has joined (9eed94f4) | Broken by a load balancer ([K609](k609-shared-seed-address-revives-old-disk.md)), another order ([K610](k610-reordered-seeds-revive-old-disk.md)) and a reused address ([K611](k611-reused-seed-address-revives-old-disk.md)). It also needed an exception in the fault model. |
| All seeds have yet to join | Not built. With one seed it is K611, and a planned node stops the growth. |
| A listed member without a newer map | Dropped with the quorum. That member may have failed before the groups spread to later nodes. |
| A token on the disk, or at the seeds | Not built. A copy has the token too, and a new seed has none in either case. |
| The operator's assertion | Chosen. |

The wrong guess was that an address stands for one node for ever. A node that has yet to join knows nothing of the past, so no number of them rules out an earlier growth. Only the operator knows, and `assert-disk-current` already makes exactly that statement.

**Rule** (`Manager.AwaitsSeeds`). A node that starts with `--join`, and whose map shows no group on another node, serves nothing until it gets a map that does, or until the assertion. The content of `--join` no longer matters for safety; it only helps to find the members. The target of a move does not count as a holder, because it may fail before it has a copy. The quorum, the pause of the placement and the exception in the fault model are gone.

**Cost.** A growth has one more step. Each restart or crash of the first node needs it again until another node holds a replica. So does the sole survivor of an accepted loss, if it runs with `--join`. In return, the node serves before any new node has started, and those start in any order.

**Exception.** A single node with one replica whose seeds are all removed does not wait, and admits no node instead ([K664](k664-moved-single-node-waits.md)).

**Not covered.** The sole survivor of `accept-data-loss --gone` does not wait if it runs with `--peers`. That is the case that [K148](k148-old-disk-after-data-loss.md) describes, and `--join` rules it out.

**Tests.** `TestNoSeedButAMemberRevivesADiskFromBeforeTheGrowth` and `TestSingleNodeAwaitsItsSeedsUntilAnotherHoldsAGroup`. They replace the two tests of the quorum. The tests and scripts that grow a node now take the new step. With it, the scripts of K609, K610 and K611 hold, with and without their controls.
