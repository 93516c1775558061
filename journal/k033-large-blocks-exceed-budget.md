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

**Large writes.** Later profiles showed three more causes.
- Each read and compaction holds one block for every sublevel of the engine's level 0, and pushes of 3 MB built up to 46 sublevels. A large push now [waits for compactions](../internal/server/admission/doc.go), which costs it up to 2 s. With the default budget, no push waits.
- The windows of an import retained confirmed blocks that its reservation no longer counted.
- The write-ahead log kept three buffers of up to 8 MiB with any budget. That size now follows the budget.

Peak MiB of the fullest node, for each run on a busy machine. The 24 imports of 15 MB ran on three nodes.

| Load | Budget | Before | After |
|---|---|---|---|
| 200 pushes of 3 MB, two writers | 256 | 289, 343 | 213, 217, 218, 233 |
| The same, eight writers | 256 | 314 | 232 |
| The same, two writers and three nodes | 256 | 275 | 217 |
| All imports at once, then a backup and a restore | 256 | | 212 |
| The same, eight at a time with events of 900 KB | 256 | | 223 |
| Imports, eight at a time | 128 | 141 | 119, 121 |
| All imports at once | 128 | 156, 157, 162, 212 | 118, 120, 126, 168, 180 |
| A restore | 128 | 131, 163 | 121, 142, 147 |
| 200 pushes of 3 MB, two writers | 128 | 255 | 164 |

`TestOnlyLargePushesWithoutATurnWaitForStorageAndThenProceed`, `TestImportRetainsNoConfirmedBlock` and `TestRetainedBuffersFollowTheSegmentSize` failed without these fixes.

**Failed attempts.**
- Unpaced compactions left 299 MiB. The engine's own limit of 10 sublevels gave 224 MiB, but stops all writes.
- With a wait before every block of an import, a refusal can reach the client 16 s late. Two of 24 imports failed in each of two runs.
- A limit on the bytes of one disk task only moved the peak to other uses.

**Open.**
- A budget of 128 MiB is still exceeded, up to about 220 MiB, and 271 MiB after a pause. The program's code takes 27 MiB, and the storage holds several copies of each block that it writes.
- A push waits only for the compactions of the node that receives it, so a slower replica has no bound. With 256 MiB and one writer, another replica reached 218 and 334 MiB.
- A node with 256 MiB that catches up on 96 pushes of 3 MB reached 318, 406 and 447 MiB. It reached 413 MiB before the fixes of large writes, and 317 and 345 MiB with 0.2.0. A budget of 512 MiB held in 2 runs. In heap profiles, the storage held several copies of the entries that `raft_entries` counts once.
- Another store's read still waits for the first block of every stalled store. The lane had a budget of 0.2 to 0.3 cores and charges 18 ms for such a block, so one round of the 200 stores takes over 10 s. The size of a block is unknown until it is read, so the fair queue cannot prefer the small one. Only the first read waits: the later ones took 40 to 200 ms.
- The script seemed to hold in some runs, because its 6,000 streams filled the node's connections and it counted the probe's quick 503 as a read. With 1,200 streams, and a refusal as a failed setup, it showed 8.9 to 9.4 s in three of three runs, within the memory budget.

`repro/overload/large-blocks-exceed-budget` and `repro/replication/catch-up-exceeds-budget` show what is open. The failures of parallel imports are [K395](k395-running-imports-starve-others.md).
