# K269: a node whose disk is slow only for reads keeps its leaderships

Status: fixed

**Found** by a tester of [K226](k226-slow-read-blocks-loads.md), and reduced by a second one. `strace` delayed the reads of one of three nodes. That node answered `/readyz` with 200 and kept its leaderships (R15). No event was lost.

| Delay of each read | Load | Result |
|---|---|---|
| 10 s | 5 pushes/s to cold stores, through another node | A fifth to a third failed, after 5 s each. The status listed no problem. 0.2.0 does the same. |
| 1 s | The same | 9 of 150 took over 1 s, and one of them failed. |
| 1 s, and of each sync too | The same | The node was evicted after 2 s. No push took over 0.2 s. |
| 30 ms | 80 to 100 operations/s on 4,000 stores, 128 MiB | In one run the rate fell below 1/s, and the node logged a stall of its writes. In another it fell to 56/s. |
| 1 µs | The same | The rate stayed at 100/s, so tracing alone is not the cause. |

**Cause.** The health monitor's `disk` delay was the duration of a synced write. Nothing timed the reads, although a leader needs them for each store that is not in memory.

**Fix.** Four times a second, each node reads 4 KiB of a random table, on Linux past the page cache. That is its `read` delay, which was part of `disk` until [K322](k322-slow-reads-hide-slow-syncs.md). A read's duration counts only as far as the monitor's ticks have seen it grow, so a pause of the process is no stall.

**Rejected.** Timing the node's own reads: a cold cache is far slower than a warm one without any fault, and an evicted node reads too little to show its recovery. One gauge for reads and writes: the fast reads of idle peers would hide their slow writes.

**Tests.** `TestNodeWithSlowReadsGivesUpItsWorkAndSaysWhy` and `TestOnlyTheDegradedNodeIsEvicted` fail without the fix. `TestDisturbancesEvictNobody`, `TestPauseDuringAReadIsNoStall` and `TestFastReadsHideNoSlowWritesOfIdlePeers` cover R17.

**Rerun.** With reads of 10 s, the node was evicted and none of 75 pushes failed, as in the control. Reads of 80 ms, 300 ms or 2 s on all three nodes evicted none. Reads of 100 ms on one idle node then evicted it for as long as they lasted, but only after 16 s, probably because the peers' averages had to decay first.

**Limit.** Reads below `--slow-node-delay`, like those of 30 ms above, evict nothing, although the load of a store needs several. Lower that setting for fast disks.

**Cost.** Four disk reads per second on each node.
