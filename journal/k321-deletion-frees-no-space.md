# K321: a deletion freed no space on a nearly full disk

Status: open

**Found** by a tester of the fix of [K302](k302-refill-overflows-disk.md), which caused it. With 100 MiB free, the deletion of 133 MiB of stores freed at most 5 MiB, in 2 of 2 runs. Release 0.2.0 freed all of it within 10 s. No event was lost.

**Cause.** Below 128 MiB, no compaction could create a table, however small its output. Only compactions free the space of deleted data.
