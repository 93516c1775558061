# K269: a node whose disk is slow only for reads keeps its leaderships

Status: open

**Found** by a tester of [K226](k226-slow-read-blocks-loads.md), and reduced by a second one. `strace` delayed the reads of one of three nodes. That node answered `/readyz` with 200 and kept its leaderships (R15). No event was lost.

| Delay of each read | Load | Result |
|---|---|---|
| 10 s | 5 pushes/s to cold stores, through another node | A fifth to a third failed, after 5 s each. The status listed no problem. 0.2.0 does the same. |
| 1 s | The same | 9 of 150 took over 1 s, and one of them failed. |
| 1 s, and of each sync too | The same | The node was evicted after 2 s. No push took over 0.2 s. |
| 30 ms | 80 to 100 operations/s on 4,000 stores, 128 MiB | In one run the rate fell below 1/s, and the node logged a stall of its writes. In another it fell to 56/s. |
| 1 µs | The same | The rate stayed at 100/s, so tracing alone is not the cause. |

**Cause.** The health monitor's `disk` delay is the duration of a synced write. Nothing times the reads, although a leader needs them for each store that is not in memory.

**Fix.** None was attempted. Comparing the durations of reads needs care: a node with a cold page cache is far slower than peers with warm ones, without any fault, and an evicted node reads too little to show that it has recovered.

**Workaround.** Stop the node.

**Test.** `repro/replication/slow-reads-keep-leaderships`.
