# K213: a kill during the repair of a file discarded the intact replicas

Status: fixed

**Found** by a reader of the fix of [K153](k153-repair-of-two-nodes.md). Two of three nodes had a flipped bit, in different partitions. `strace` delayed the renames of the first repair, and the node was killed after `db` had become `db.damaged`. The other node then found its damage. The first was refused for a minute and started empty, and the partition stopped with two lost replicas. It held without the kill, and also if the other node had found its damage earlier and received a snapshot.

**Cause.** Three steps installed the copy: move `db` aside, delete the marker, rename `db.salvage`. A start between them could not tell a complete copy from a partial one, and ignored or deleted it.

**Fix.** The approved copy is first renamed to `db.repaired`. Every start that finds this name completes the remaining steps. Each rename is synced.

**Rejected.** Installing `db.salvage` whenever `db` is missing would install a partial copy after an operator has moved `db` away.

**Test.** `TestInterruptedRepairKeepsTheIntactReplicas` stops the repair before each step, and fails without the fix. The script holds with and without the kill.

**Cost.** Three syncs of a directory for each repair.
