# K305: one response of `GET blocks` repeats events

Status: fixed

**Found** by a tester of the core, by reading `serveBlocks`. On a single node without faults, a slow download of a store that was being written returned a block with the events 1 to 240, and then one with 1 to 501 (B4). The manual lets only the first block start early, so a program that follows it applies 240 events twice. The load script also met it once, with 7 repeated events. By reading, `apiclient` trims every block to its cursor, so the command line is not affected.

**Cause.** `serveBlocks` reads one block at a time, and sends each as it is stored. Maintenance merges the segments of a log's tail, so after a merge the block that holds the next event also holds events that were sent.

**Fix.** The response follows a cursor instead of a sequence number. A block after the first that does not start at that cursor is trimmed to it, and one of another history cuts the response. Pages and streams already used `Block.ResumeAt`.

**Test.** `TestBlockDownloadRepeatsNoEventAfterAMerge` and `TestBlockDownloadEndsAtABlockOfAnotherHistory` fail without the fix. The tester's script held with and without its control.

**Cost.** An overlapping block is decompressed and compressed again.
