# K345: a deletion frees no space in a larger database on a nearly full disk

Status: fixed

**Found** by an independent tester of the fix of [K321](k321-deletion-frees-no-space.md). A node had 480 MiB of events. Deleting 30 of its 100 stores, 143 MiB, freed at most 5 MiB: in 4 of 4 runs with 70 MiB free, and in the one with 100 MiB. With 200 MiB free, or with 190 MiB of events, the space returned. It also returned within 10 s once other files were deleted. No event was lost. Release 0.2.0 is worse: it fills the disk and exits.

**Cause.** A compaction frees its input only at its end, so its output must fit above the reserve of 32 MiB. A step of `runPass` (`internal/storage/pebblekv/reclaim.go`) took at least 64 MiB of tables, whatever the free space. By reading, one table with scattered deletions also pulls every table below it into its compaction. An abandoned step ended the pass, and the next pass began with the same step.

**Fix.** Below 512 MiB of free space, a step takes one table, and an idle engine ends its new tables where the steps end. A pass continues after an abandoned step.

**Test.** `TestScatteredDeletionsFreeSpaceWithoutRoomForACopyOfTheDatabase` fails without the fix. `repro/replication/partial-deletion-frees-no-space` held in 3 of 3 runs, and with its control.

**Limit.** The live data of one table must still fit above the reserve, and tables grow with the database. Deletions that are flushed during writes of over 256 KiB/s can still need more.

**Cost.** Smaller tables and more compactions below 512 MiB of free space.
