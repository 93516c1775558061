# K395: running imports make the imports into other stores fail

Status: fixed

**Found** in the measurements of [K33](k033-large-blocks-exceed-budget.md), and traced by an independent tester. Of 24 imports through one node with 128 MiB, 15 ran. The other nine stored nothing for 30 s, and eight failed with `overloaded` (L6). No node was evicted.

**Cause.** An import's reservation in `request_bodies` grew with its windows and never shrank. The first imports thus kept the shares of an idle node until their requests of 16 MiB ended. With slow processors or links, that took longer than the others' retry timeout.

**Fix.** Before each block, an import releases the confirmed blocks and checks its current share. Beyond that share, or if another import waits, it empties its windows and waits up to 10 s for the memory of one block.

**Tests.** `TestImportShrinksToItsCurrentShare` and `TestImportWaitsForTheMemoryOfABlock` fail without the fix.

**Rerun.** `repro/replication/running-imports-starve-others` held with and without its control. On two cores, all 24 imports advanced at equal rates and succeeded, with events of 1 KB and of 900 KB (1 run each).

**Cost and limits.** Concurrent imports have smaller windows. An import whose upload has stalled keeps its memory until its request times out.
