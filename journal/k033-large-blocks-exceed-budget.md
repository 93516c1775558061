# K33: large blocks exceed a small budget, and stalled streams delay other stores' reads

Status: partly fixed

**Found** in the measurements of [the memory account](memory-account.md): 6,000 stalled filtered streams of 200 stores with blocks of 3 MB. Heap profiles and the metrics of one node with two cores showed four causes.

**Fixed.**
- A read of the log reserved 768 KiB, but the engine holds the block as stored and decompressed, beside the copy that it returns. Eleven reads held 100 MB. A read now reserves 12 MiB, and keeps 768 KiB if it still runs after 100 ms. Waiters with equal shares are served in order of arrival; before, their order was arbitrary.
- A feed's unflushed updates were bounded by count alone. They now count as `unflushed_updates`, and a feed that exceeds its share for 1 s without a flush ends with `overloaded`.

**Tests.** `TestConcurrentReadsOfLargeBlocksFitTheirShare`, `TestOwnersWithEqualSharesAreServedInOrderOfArrival` and `TestUnflushedUpdatesCountAndEndAFeedThatStaysBehind`.

**Rerun.** With 256 MiB, the streams took version 0.2.0 to 316 and 321 MiB. In one run with the fixes, they did not raise the 277 MiB that the pushes had reached.

**Cost.** An idle node with 2 GiB runs about 16 local reads of the log at once, and one with 256 MiB two. The effect on a reconnect storm was not measured.

**Open.**
- The pushes alone took a node with 256 MiB to 270 to 295 MiB, and version 0.2.0 to 271 to 311 MiB. A compaction holds a whole block for each of its input files, 120 MB in one profile, and the engine has no setting that bounds this. With 2 GiB the peak stayed below the budget.
- With 2 GiB, another store's read of 4 MB took 73 s, against 64 s with version 0.2.0, on a machine with a load average of 100. With 256 MiB it took 106 s, and version 0.2.0 refused it throughout 20 s. The lane had a budget of 0.2 to 0.3 cores and charges 18 ms for such a block, so one round of the 200 stores takes over 10 s. Most of those reads are wasted: the stream then finds no room in `response_bodies`, and drops the block. A check for room before the read would save them, but not the first round, and was not built.

`repro/overload/large-blocks-exceed-budget` shows what is open.
