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
The machine had a load of 100 to 200, so **the rate and the latency were not measured, and no gain is shown yet**.

| | Result |
|---|---|
| The shards' part of the loop's CPU time, 600 stores at 6,000 events/s, 156 samples | About 65%. Proposals and Raft's output are 20%, and should shrink with larger entries |
| An empty `Flush`, `Apply` and `Deadline`, CPU time | 0.18 µs with one shard and 0.48 with eight, without allocations |
| `TestShardsDoNotChangeOutput` | Eight concurrent shards send the same bytes as eight in sequence, and the same results as one |

That bounds the loop's speedup at 2.3 to 2.7 with eight shards. The whole node costs 76 to 82 µs for each event, so I estimate 60,000 to 70,000 events/s, and not 100,000.

One run with 3,000 stores at 18,000 events/s did not drain in time: the node got 0.47 cores at a load of 199. It reported only incomplete devices and starved writers.

## Tests
2,000 simulator seeds pass, and the planted bugs are caught. The simulator has at most three partitions and no concurrency, so the race detector has to cover the rest. It reports `TestShardsDoNotChangeOutput` if the session's mutex is removed.

The tests of `node` and `httpapi` also ran with `-race` on a build that runs every step in parallel, without the two thresholds. They showed no race. At a load of 200, `TestWatermarkFilesStopAMajorityOfOldDisks` and `TestStalledReadersKeepToTheirStoresShare` had timeouts; both passed in one repetition, and in the normal build. `TestImportedBlocksPassAdmission` fails without this change too.

## Costs
- `MaxKeyIndexSize`, a 32nd of the memory budget, is divided equally between the shards. One store's keys take up to 6.5 MB, so with eight shards and a budget below 1.7 GB, a single hot store has more lookups than before. The limit on remembered missed turns is divided in the same way.
- Idle state is released from the shard that has most, and no longer in one order of last use.
- A preempted task delays the iteration, which matters where nodes share cores.

## Open
1. Measure against the parent commit, alternately, on quiet cores: `small_stores.json` with 3,000 stores of 5 devices, one node and one replica, `--conflict-scope keys --sdk-share 0.02`, eight server cores, and `--rate` from 8 to 32. Check 2,000 stores of 7 on three nodes that share six cores, and `depot.json`, for regressions.
2. The 64 items and the eight shards are estimates.
3. The gateway's flush workers can occupy every processor, and the loop then runs all tasks itself. If a trace shows that, limit them to fewer than all cores.
4. The next candidates for the shards are `EncodeCommand` and the relay's calls of its listeners. A profile of the account's mutex would show whether its three or four acquisitions for each event matter.
