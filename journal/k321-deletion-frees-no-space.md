# K321: a deletion freed no space on a nearly full disk

Status: fixed

**Found** by a tester of the fix of [K302](k302-refill-overflows-disk.md), which caused it. With 100 MiB free, the deletion of 133 MiB of stores freed at most 5 MiB, in 2 of 2 runs. Release 0.2.0 freed all of it within 10 s. No event was lost.

**Cause.** Below 128 MiB, no compaction could create a table, however small its output. Only compactions free the space of deleted data.

**Fix.** Compactions check the free space after each MiB of output, so the reserve need not cover whole tables. It is twice the log's limit, 32 MiB. It rises to 128 MiB beside a snapshot, and with the rate of writes.

`TestBulkWriteCanFillTwoThirdsOfAVolume` failed in 3 of 24 runs before this fix: a copy was refused for 1 or 2 MiB. A running copy now waits up to 2 s for space. The test still failed in 1 of 60 runs. So the copy also deletes the recycled files of the log (`TestBulkWriteTakesTheSpaceOfRecycledLogFiles`), and keeps its priority over compactions for 10 s instead of 2 s. Then 27 of 27 runs passed.

**Failed attempt.** Without the rate of writes, a node that caught up on 100 MB from the Raft log with 270 MiB free filled its disk in 1 of 5 runs. With it, none of 4 did.

**Tests.** `TestDeletionFreesSpaceOnANearlyFullVolume` fails without the fix. `TestCompactionEndsInsideATableThatWouldFillTheVolume` covers the reserve. On a real process, the deletion freed 133 MiB, and the refills and repairs of K302 and K177 still held.

**Limit.** Below 32 MiB of free space, only a compaction with less than 1 MiB of output succeeds.

**Cost.** One `statfs` per MiB of compaction output.
