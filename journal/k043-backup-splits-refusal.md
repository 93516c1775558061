# K43: after a restore, every backup failed, the scan stopped the partition, and `accept-data-loss` erased it

Status: fixed

**Found by** an independent tester of the operator's tools, who backed up a store while a client's pushes were refused.

**Cause.** The pager fixed a store's head on its first page, but read each page's tombstones from a later state. A refusal is two keys, so a backup could hold the annotation without the tombstone. After the restore, the client's retry wrote both, and the head counted two keys where one was new. The scan took the wrong count for damage, on every replica.

**Fix.**

- A tombstone's value has the store's tombstone count after its commit. The pager leaves out those above the count that it fixed with the head, so a store's fragments are one state, from any replica and after any pause.
- Raft snapshots omit that number, because a node of 0.2.0 would take it for damage. If a replica that was rebuilt during the backup includes later tombstones, the command reads the partition again, once. It accepts them the second time, since nodes of 0.2.0 always include them.
- A restore adds the tombstone to each refusal's annotation, and leaves out marks beyond the head (K92).
- The head counts writes, and an annotation can have been written twice. The scan and the backup accept a count up to the keys plus the annotations of refusals. Correcting the count instead would make the replicas' digests differ during a rolling upgrade.

**Atomic commits.** The same split could leave a part of a dropped atomic commit's tombstones. The leader then reported that part as dropped, and the other members had no outcome, so a later push could commit them alone. The leader now proposes the missing tombstones when it gets such a group.

**Rejected.** Keeping a view open between pages needs an expiry and ties a store to one node. Repeating the scan until the count is stable never ends on a store with constant drops.

**Tests.** `TestBackupHoldsOneStateOfAStore`, `TestRestoreRepairsThePartialTombstonesOfVersion020`, `TestRefusalThatVersion020RestoredWithoutItsTombstoneIsNoDamage`, `TestPagesOfAChangingPartitionFormPrefixes` and the sequencer's script `atomic_group_restored`. Each fails without the fix. The original script holds, with and without its control.

**Cost.** Storage format version 4, without a migration: 1 to 3 more bytes for most tombstones. A restore looks up a refusal's tombstone twice. In a store with refusals, the count no longer reveals a missing tombstone; checksums still do. The backup format is unchanged.
