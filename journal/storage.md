# Storage

Figures come from `go test -run '^$' -bench . -benchtime 1x ./internal/storage` on 10 cores of a shared, busy virtual machine. Each is a single run, and the same operation varied by up to 2x between runs. They show directions, not small differences.

## The first design

One Pebble holds all Raft logs and state machines. One write-ahead log gives all groups one fsync, and orders applied state before the truncation that depends on it without a second sync. The logic sits above a six-method engine interface, so the simulator runs it on a copy-on-write B-tree.

- A log segment's key is its last sequence number, so one seek finds any event. Reading one block of a 5-million-event log took 66 to 100 µs at its start and 56 to 88 µs at its end.
- The live tail is in the checkpoint buffer and the memtables, which scans cannot evict.
- A snapshot goes into the next generation of the key space. Installing in place would be simpler, but a crash would leave a replica behind what it had acknowledged, which costs a new replica ID.
- A quiet store's tail is compressed again only together with as many newer bytes. Recompressing the whole tail would cost up to 256 KiB of zstd for each event of a slow store.

## Small commits

40,000 single-event commits per simulated second over 1,000 stores with uneven traffic, in 32 groups. CPU is that of the whole process for each commit: the leader's lookup, the Raft log, applying, sealing, Pebble's background work, and about 3 µs of event generation.

| Variant | CPU | Directory at the end, B/event |
|---|---|---|
| A segment key and a head key for each commit (2.4 million events) | 87 µs | 239 |
| Checkpoints (1.6 million events, as below; also built without cgo) | 66 µs | 257 |
| and `L0CompactionThreshold` 8 instead of 4 (chosen) | 50 µs | 264.0 |
| threshold 16 | 49 µs | 339 |
| threshold 16 and 64 MiB memtables instead of 32 | 44 µs | 501 |

The live data is 110 B/event in each. The rest is write-ahead logs and dead keys that await compaction.

I expected two keys to cost a few microseconds. The profile showed 11 µs in memtable insertion and 29 µs in flushes and compactions. With checkpoints, insertion fell to 3 µs. Compaction fell less, because the bytes are the same: an event passes through Pebble as a Raft entry, as plain tail and as a sealed block. Sealing costs 5 µs in zstd.

This is still far from the roofline of roughly 10 µs (zstd, one log write and one block write). Not tried: value separation for blocks, and keeping a tail in memory until it is sealed.

## Import

5 million depot events in compressed blocks, four to an entry, with one fsync for each entry and no pipelining:

| `L0CompactionThreshold` | Wall | CPU | Directory, B/event | Restart and first lookup |
|---|---|---|---|---|
| 4, before checkpoints | 13.2 s | 31 s | 123.9 | 0.34 s |
| 8 (chosen) | 12.3 s | 22 s | 129.6 | 0.59 s |
| 16 | 14.5 s | 22 s | 132.8 | 0.07 s |

Blocks take 113.3 B/event and the index 3.1. Threshold 8 is the highest of these that stays within 130. `Apply` took 8 s of the first run, mostly to decompress blocks on one goroutine for the index. Decoding in parallel, or sending the event IDs with the command, would remove most of that.

`Verify` took 12.7 µs for each event while it read an index page for each. Caching pages and ending the page search at the match gave 3.2 to 4.0 µs.

## One log for Raft's keys and Pebble's

Two measurements asked for the same change. A node's directory took 181 to 192 B per event for 200,000 stores of 100 events, of which 107 were live. And under `small_stores.json` at 10,000 events/s, Pebble took 12.6% of the servers' CPU, mostly to insert, flush and compact Raft entries and hard states that were dead seconds later.

| Option | Verdict |
|---|---|
| A Raft log beside Pebble and its log, as raft-engine has | Two logs need two syncs and an order between them for truncations, snapshots and removals. The simulator would need a second in-memory model. |
| Pebble's `Batch.LogData` | It writes only to the log, but a replay does not return it. |
| A Go library | From memory, not tried: `hashicorp/raft-wal` and `tidwall/wal` hold one sequence, and neither runs on Pebble's `vfs`, on which the power-loss and error tests depend. Pebble's `record.LogWriter` adds a goroutine hand-off to each sync and manages no files. |
| Our own log under the `kv.Engine` interface, for all batches (chosen) | The contract stays "a crash keeps a prefix", so nothing above changes and the same model tests apply. |

Raft's keys have no file index. They stay in memory, bounded by the log's size, and move to Pebble when they are read or outlive their segment. So a dead follower costs what it did before, and a restart replays at most the bounded log. The Raft log is now truncated up to each checkpoint at once; with steps of 256 entries in each of 1,024 groups, nearly all entries would outlive their segment.

The sync of 1,500 B by three processes on one ext4 disk, 1,000 times each, in µs:

| File | p50 | p99 | CPU |
|---|---|---|---|
| Appended | 514 to 542 | 1,490 to 2,100 | 243 to 264 |
| `fallocate`, as Pebble's first logs | 494 to 500 | 1,680 to 1,790 | 229 to 232 |
| Filled with zeros (chosen) | 332 to 350 | 920 to 2,340 | 172 to 186 |

Since every write is followed by its sync, at most one record is unsynced, and any valid record after an invalid one proves damage. That needs no synced offset in the records. The salt is in the file's name, so a recycled file needs no header and a payload cannot imitate a record.

A wrong guess: I opened recycled files with `ReuseForWrite`. Pebble's `errorfs` does not wrap that call's file, so no injected error would have reached them. A power-loss test that never fired showed it.

## Space

`du` of a running node's directory, in B per event, for three nodes and one run each. The reclaimer and the log were added together. The log's part is the 71 MiB of an empty cluster and up to 160 MiB of recycled Pebble logs; the rest is the reclaimer's.

| Load | Before | At once | After 20 s | After 40 s | After 70 s |
|---|---|---|---|---|---|
| 200,000 stores of 100 events, preloaded | 181 to 192 | 115 to 118 | 113 to 117 | 111 to 112 | 107.8 |
| A depot of 5 million events, preloaded | 154 to 158 | 158 to 221 | 160 to 165 | 118 to 120 | |

The depot's first 40 s are the log: 233 MiB at the speed of an import. A restart took 0.2 to 0.4 s, and 1.9 s after a kill at the end of the preload.

Stores that are written event by event had another cost. Each separately compressed segment takes about 600 B, and a tail was merged only with as many newer bytes. `BenchmarkFootprint` with 500 stores:

| Older bytes merged for each newer byte | Segments, B/event, an event each 2.5 s | Each minute | Bytes compressed for each event |
|---|---|---|---|
| 1 | 113.4 | 118.4 | 680, 1,030 |
| 2 | 107.5 | 108.2 | 880, 1,560 |
| 4 (chosen) | 101.5 | 104.3 | 1,190, 2,350 |
| 8 | 99.9 | 101.3 | 1,670, 3,580 |

The index adds 13.5 B in each. With 20,000 stores and an event each 2.5 s, the whole directory went from 134.0 B (ratio 1) to 121.6 B, of which the log's files are 4 to 8.

The ratio of 4 now applies only up to 32 KiB, since the saving is fixed and the cost is not. With an event each minute the whole directory took 124.2 B, before that limit.

The reclaimer first counted every upper level as waste under load too. After an import that compacted live data beside the live traffic, so a busy node now counts only Pebble's estimate of deleted bytes.

## Releasing stores

In a profile of a fleet node, releasing stores after 30 s took 23% of the CPU time: each crew store read its tail and its index pages, wrote them, and was loaded again by its next event. A store that is still being written now stays for up to four periods. With the limit above, `BenchmarkFootprint` with 4,000 stores went from 75.1 and 74.2 µs for an event to 47.9 and 47.8, run alternately. The cost is two minutes of uncompressed tail on disk instead of 30 s.

## Restart after a kill

With all three nodes killed right after loading 200,000 stores of 20 events, the cluster was ready after 4.5 to 6.7 s, on 8 cores.

| Guess | Result |
|---|---|
| The replay repeats millions of small keys that the tables have. Skip them (kept). | 4.6 s |
| `pebble.Open` waits for a compaction that its scheduler's timer starts. Remove the timer. | 2.3, 5.0 and 6.0 s. Timestamps showed 0.5 to 4.0 s still inside `Open`: its flush of an empty memtable starts one too. |
| Grant no compaction until `Open` has returned (kept). | 2.1, 2.1 and 2.3 s |

## Imports

An import of 5 million events takes 19 to 22 s, or about 4 µs for an event. The leader's loop takes 2.1 µs of that and each replica's `Apply` 1.0, mostly to decompress blocks for their IDs. But three nodes also write each 110 B event at least four times (entry, checkpoint, flush, compaction), which is 6.6 GB, and the shared disk took 200 to 950 MB/s. I left it.

Open: `Options.MaxActiveSize` is enforced by one maintenance goroutine and does not slow `Apply`. A restore of 200,000 small stores outruns it, and a node then reached 1,780 MiB.

## What the fault tests found

**A retransmission could be 20 s late.** A proposal started the leader's heartbeat timer. If the timer ran in the same turn, before Raft had handed over the entry, it found the group quiescent and moved itself to the idle interval. The earlier truncations shifted a seeded test onto that case. The timer now starts when the entry is appended.

**A write error could end the process.** I first let Pebble's `Fatalf` return for commit errors and recovered its panics. When log rotation fails, Pebble panics with a mutex unlocked, and a deferred unlock turns that into a fatal runtime error. Now the file system wrapper records the error and blocks the goroutine, so Pebble never sees it. Each write runs on its own goroutine, so that its caller still gets an error.

**One flipped bit in the manifest gave wrong data.** Pebble took the damage for a torn write, forgot the tables after it, and replayed the newest log on the rest. The result lacked old keys and had new ones, so it was no rollback, and no checksum could see it. Each batch then replaced a numbered marker, so that a gap left a marker too many. Today it stores the position up to which our log is released, which an older manifest gets wrong. The check opens the files read-only, because a normal open deletes tables that the manifest does not list.

## Strength of the power loss test
The planted bug removes the sync of the log before a table is created. Random disks rarely show it, because another writer's sync soon follows. Each round now ends with unsynced writes, a flush and a disk without any unsynced data.

| Test | Failing runs of 50, on 2 cores |
|---|---|
| 3 rounds, a disk before one of 25 file operations | 40 |
| Only the constructed disks | 50 |
| Those and the original sampling: 4 rounds, one of 10 (chosen) | 50 |

It takes 61 s on 2 cores under the race detector.
