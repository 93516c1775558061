# K399: a repair ignores a file that is deleted while it waits

Status: fixed

**Found** by an independent tester of the fix of [K352](k352-repair-stops-node-with-last-copy.md), in 2 of 2 runs. After a temporary fault, a node waited for its stopped peers. One of its open tables was then deleted. When the peers returned with empty disks, it restarted, and so closed the last copy of 48 events (R9).

**Cause.** The node checked once, at the first damage, that its files could be opened again.

**Fix.** It checks that after the wait, and then asks its peers once more.

**Tests.** `TestRepairNoticesAFileThatIsDeletedWhileItWaits` fails without the fix. `repro/replication/repair-ignores-file-deleted-while-waiting` held in 2 of 2 runs, and with its control.

**Limit.** A file that is deleted between that check and the restart is still missed. The check omitted the write-ahead log ([K422](k422-repair-ignores-damaged-log.md)).

**Cost.** One more status request to each peer before a repair, and each second while a missing file delays it.
