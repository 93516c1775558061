# K33: large blocks exceed a small budget, and stalled streams delay other stores' reads

Status: partly fixed

**Found** in the measurements of [the memory account](memory-account.md): 6,000 stalled filtered streams of 200 stores with blocks of 3 MB. Heap profiles and the metrics of one node with two cores showed four causes.

**Fixed.**
- A read of the log reserved 768 KiB, but the engine holds the block as stored and decompressed, beside the copy that it returns. Eleven reads held 100 MB. A read now reserves 12 MiB, and keeps 768 KiB if it still runs after 100 ms. Waiters with equal shares are served in order of arrival; before, their order was arbitrary.
- A feed's unflushed updates were bounded by count alone. They now count as `unflushed_updates`, and a feed that exceeds its share for 1 s without a flush ends with `overloaded`.
- A stream that found no room in `response_bodies` dropped the block that it had read, and the lane had charged for it. A feed now remembers the size of the last such block, and its streams check for room before they read it.

**Tests.** `TestFollowerDoesNotReadBlockThatItCannotAdmit`, `TestConcurrentReadsOfLargeBlocksFitTheirShare`, `TestOwnersWithEqualSharesAreServedInOrderOfArrival` and `TestUnflushedUpdatesCountAndEndAFeedThatStaysBehind`.

**Rerun.** With 256 MiB, the streams took version 0.2.0 to 316 and 321 MiB. In one run with the fixes, they did not raise the 277 MiB that the pushes had reached. The check for room shortened another store's longest read of 4 MB from 55 s to 11 s with 2 GiB, and from 27 s to 12 s with 256 MiB and 1,200 streams, one run each on a busy machine.

**Cost.** An idle node with 2 GiB runs about 16 local reads of the log at once, and one with 256 MiB two. The effect on a reconnect storm was not measured.

**Open.**
- The pushes alone took a node with 256 MiB to 270 to 295 MiB, and version 0.2.0 to 271 to 311 MiB. A compaction holds a whole block for each of its input files, 120 MB in one profile, and the engine has no setting that bounds this. With 2 GiB the peak stayed below the budget.
- Imports exceed the smallest budget further. With 128 MiB, 24 imports of 15 MB and a backup took the nodes to 196 to 248 MiB, and version 0.2.0 to 181 to 271 MiB. A restore took them to 208 to 276 MiB, and version 0.2.0 to 216 to 229 MiB.
- Another store's read still waits for the first block of every stalled store. The lane had a budget of 0.2 to 0.3 cores and charges 18 ms for such a block, so one round of the 200 stores takes over 10 s. The size of a block is unknown until it is read.

`repro/overload/large-blocks-exceed-budget` shows what is open.
