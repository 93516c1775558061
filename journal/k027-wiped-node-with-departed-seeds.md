# K27: a wiped node whose `--join` named only removed nodes could not start
Status: fixed

**Found** during the work on [lost majorities](lost-majority.md), and shown on processes by an independent tester of the operator's tools. After 45 s the node still waited for its removed seed, although two members ran and dialed it.

**Cause.** A node asked only its configured addresses, and served no peer before it had joined.

**Fix.** While it waits, it accepts connections and notes the callers' addresses. After each round of its seeds it also considers those and the ones in its [peer file](k010-second-history-after-empty-start.md). This was left out earlier because another cluster may dial a reused address. So a candidate is used only if its map lists one of the seeds, removed or not, or if it is in the cluster that the flags or the peer file name. Without a peer file, the seed must therefore be spelled as in the map.

**Tests.** `TestWipedNodeWhoseSeedsHaveLeftJoinsThroughANodeThatDialsIt` has no peer file, and fails without the fix. The script holds with and without its control, and also without a peer file.

**Cost.** None measured. Nodes of 0.2.0 do not answer the check, and so are used only as configured seeds.
