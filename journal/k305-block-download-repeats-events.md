# K305: one response of `GET blocks` repeats events

Status: open

**Found** by a tester of the core, by reading `serveBlocks`. On a single node without faults, a slow download of a store that was being written returned a block with the events 1 to 240, and then one with 1 to 501 (B4). The manual lets only the first block start early, so a program that follows it applies 240 events twice. The load script also met it once, with 7 repeated events. By reading, `apiclient` trims every block to its cursor, so the command line is not affected.

**Cause.** `serveBlocks` reads one block at a time, and sends each as it is stored. Maintenance merges the segments of a log's tail, so after a merge the block that holds the next event also holds events that were sent.

**Fix.** None was attempted. `Block.ResumeAt` can trim each block after the first, which changes nothing unless it overlaps.

**Test.** `repro/serving/block-download-repeats-events`.
