# K151: a restart during `accept-data-loss --gone` left partitions waiting for the gone nodes
Status: fixed

**Found by** an independent tester of replication, in two of 30 random schedules of operator commands. Two of four nodes were gone, and the source of some resets restarted before their first commit. Those groups stayed unavailable, and a second run said that none had stopped.

**Cause.** The other new voter had no data, and its map still assigned the partitions to the gone nodes. It named them as successors, and the source awaited them.

**Fix.** A source awaits neither successors nor holders before its first commit, and never the [gone nodes](k148-old-disk-after-data-loss.md).

**Test.** `TestResetContinuesAfterARestartAlthoughTheMapListsGoneNodes` fails without the fix. There is no script.
