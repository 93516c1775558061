# K345: a deletion frees no space in a larger database on a nearly full disk

Status: open

**Found** by an independent tester of the fix of [K321](k321-deletion-frees-no-space.md). A node had 480 MiB of events. Deleting 30 of its 100 stores, 143 MiB, freed at most 5 MiB: in 4 of 4 runs with 70 MiB free, and in the one with 100 MiB. With 200 MiB free, or with 190 MiB of events, the space returned. It also returned within 10 s once other files were deleted. No event was lost. Release 0.2.0 is worse: it fills the disk and exits.

**Cause.** The log shows abandoned compactions. By reading: a step of `runPass` (`internal/storage/pebblekv/reclaim.go`) takes at least 64 MiB of tables, whatever the free space. Their live data must fit above the reserve of 32 MiB before any is freed. An abandoned step ends the pass, and the next pass begins with the same step.

**Test.** `repro/replication/partial-deletion-frees-no-space`.
