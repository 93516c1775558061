# Shards of the leader

## Problem
One node with small stores carries 25,000 to 36,000 events/s on eight cores, against a target of 100,000, because its loop saturates. A CPU profile of 63ad4a2e with 3,000 stores of 5 devices at 9,000 events/s divides the loop as follows:

| Part | Share of the loop |
|---|---|
| Flushing stores | 36% |
| Device inputs in the leader | 24% |
| Applied commits | 13% |
| Encoding and proposing entries | 7% |
| The relay, both directions | 10% |
| Raft's output, and the rest | 10% |

## Options
| Option | Parallel share | Verdict |
|---|---|---|
| A `Leader` and a `Relay` for each shard, as [epochs](epochs.md#not-built-several-loops) proposes | About 85% | Not built. The shard count becomes part of the protocol and of the change feed's cursors. Each shard has its own links, pings and round, so a small or idle node pays too |
| Only the calls of `Sequencer` in parallel | 44% | Not built. It cannot even double the rate |
| **Shards inside the one `Leader`** | 65 to 72% | Chosen. Sessions, the round, the change log and the protocol do not change, so each node chooses its own count |

## Design
A `shard` owns the stores, timers, counters and idle state of some partitions. `Receive`, `Apply` and `Flush` hand it device inputs, applied commits and store flushes, and wait for all shards before they return. Any other message or result first completes the queued work, so each partition sees its input in the old order. A shard has no pointer to the `Leader`. Its messages, receipts, reads and dirty partitions are merged in the order of the shards.

Shards share three things under mutexes: the memory account, removals from a session's maps, and the counts of refusals for capacity. Only the account's answers can depend on timing, as they already did on the gateway's.

The core starts no goroutine. The node injects `RunTasks`, and the simulator runs 1 to 3 shards in sequence. A node with at least four cores has one shard for each, up to eight. It uses other goroutines only for at least 64 items in two shards, and only while the loop's work exceeds 40% of a core. The loop takes tasks too, so a goroutine that gets no processor delays nothing.

## Measured
On a quiet 32-core EPYC guest, with small stores in key scope. The single node has eight cores and 3,000 stores of 5 devices.

| Load | Without shards: p50; p99; µs for each event | With them |
|---|---|---|
| One node, 36,000 events/s, epochs of 32 ms, SDK devices, one run | 70; 137; 110 | 45; 81; 117 |
| One node, 54,000 events/s, lean devices that lagged by over 100 ms, two runs | 612 to 636; 1,400 to 1,480; 76 to 79 | 274 to 278; 836 to 844; 103 to 105 |
| The same with SDK devices and fixed epochs of 32 and 8 ms, one run each | | 120 and 95; 191 and 163; 109 and 112 |
| Three nodes on six cores, 32,000 events/s, one run | 47; 151; 154 | 47; 143; 158 |
| A depot on two cores, which get one shard; µs only | 553, 555 | 539, 540, 560 |

A third pair of the second row is omitted, because the host delayed it by 93 and 226 CPU seconds. So shards help only a node whose loop is the limit, at up to 7% more CPU time at the same epoch.

I had estimated 60,000 to 70,000 events/s. The loop still took 18 µs for each event at 54,000, against 23 without shards, although a profile puts its serial part at 5.7: the relay 2.7, Raft 2.2 and the rest of the leader. The likely cause is that flush workers hold the other processors, so that the loop runs most tasks itself.

An empty `Flush`, `Apply` and `Deadline` take 0.18 µs with one shard and 0.48 with eight. `TestShardsDoNotChangeOutput` shows that eight concurrent shards send the same bytes as eight in sequence, and the same results as one.

## Tests
3,000 simulator seeds pass, and the planted bugs are caught. Three nodes built with `-race` passed a saturating harness run with a kill. The simulator has at most three partitions and no concurrency, so the race detector has to cover the rest. It reports `TestShardsDoNotChangeOutput` if the session's mutex is removed.

The tests of `node` and `httpapi` also ran with `-race` on a build that runs every step in parallel, without the two thresholds. They showed no race. At a load of 200, `TestWatermarkFilesStopAMajorityOfOldDisks` and `TestStalledReadersKeepToTheirStoresShare` had timeouts; both passed in one repetition, and in the normal build. `TestImportedBlocksPassAdmission` fails without this change too.

## Costs
- `MaxKeyIndexSize`, a 32nd of the memory budget, is divided equally between the shards. One store's keys take up to 6.5 MB, so a node has at most one shard for each 256 MiB of its budget. The limit on remembered missed turns is divided in the same way.
- Idle state is released from the shard that has most, and no longer in one order of last use.
- A preempted task delays the iteration, which matters where nodes share cores.
