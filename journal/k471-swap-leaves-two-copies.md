# K471: a swap leaves two copies, and one lost disk then stops the partition

Status: fixed

**Found** by `lineal-harness simulate --seed 190148` at f12335fc, once in 95,000 seeds. The checker reported P2, because it compares deliveries with the applied log.

**Trace.** Node 7 is excluded, and node 3 is being swapped for node 8. Node 8 is killed during the swap, and the operator's assertion promotes a replica. The leader finishes the swap, and node 3 deletes its replica. After 0.4 s, node 2 loses its disk. Node 8 returns with a replica that counts as lost, so the partition stops with `lost_nodes` 2 and 8.

**Nothing was lost.** With `accept-data-loss` added to that run, the partition continued from node 7, including its last, unapplied entry, and every promise held.

**Cause.** A new replica counts as lost until its log is as complete as those in the answers to its probes, and it has stored that. Node 8 had a snapshot up to entry 70 and needed entry 71. The leader saw only that it was close to the end of the log, and proposed the swap as entry 72. Neither the exclusion nor the assertion is needed: of three voters, the two others complete a swap alone. A learner that its leader has confirmed is intact with its snapshot, so the window exists only if all replicas answer its probes before that confirmation arrives.

| Option | Result |
|---|---|
| Keep the source until its successor is an intact voter (`shouldKeepLearner`), the first guess | Rejected by reasoning. The voters would still include a lost replica, and a second one stops three voters whatever a learner holds. |
| Promote only at the commit index | Rejected by reasoning. The floor can be beyond that index, and a busy group's follower is never at it. |
| Each response states whether its sender is lost, or would be after a restart (`RaftMessage.is_lost`) | Chosen. No promotion, exclusion or handover relies on such a follower, and `lineal status` counts it as lagging. |

**Test.** `TestMoveWhoseDestinationFailsSurvivesALostDisk` stops with `lost_nodes` 2 and 4 without the fix. `spec/recovery.pml` is unchanged: it lets a leader promote at any time, and does not model progress.

**Cost.** One more message from a replica that has become intact, and at most one more sync before its promotion. In the simulated cluster, a drain of 128 partitions with syncs of 10 ms took 3.9 to 4.8 s with and without the fix, idle or busy.

## Searching for similar windows

| Search | Result |
|---|---|
| Simulator seeds in which up to four kills, isolations or lost disks directly follow a membership change, a snapshot, a handover or a new map | No stop with the fixes of K470 and K471, and one in 4,000 seeds without them. That is too little gain to shift every seed, so it was not kept. |
| `TestRandomFaults` with 600 seeds | Seeds 116 and 392 stop, with one of two voters lost beside an empty learner. The test's stand-in for the placement layer removes an excluded source before its successor has a copy, which the real one does not ([K351](k351-rebuild-deletes-last-copy.md)). |
