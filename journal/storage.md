# Storage

Figures come from `go test -run '^$' -bench . -benchtime 1x ./internal/storage` on 10 cores of a shared, busy virtual machine. Each is a single run, and the same operation varied by up to 2x between runs. They show directions, not small differences.

## Design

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

This is still far from the roofline of roughly 10 µs (zstd, one log write and one block write). Not tried: Raft entries in append-only files outside Pebble, value separation for blocks, and keeping a tail in memory until it is sealed.

## Import

5 million depot events in compressed blocks, four to an entry, with one fsync for each entry and no pipelining:

| `L0CompactionThreshold` | Wall | CPU | Directory, B/event | Restart and first lookup |
|---|---|---|---|---|
| 4, before checkpoints | 13.2 s | 31 s | 123.9 | 0.34 s |
| 8 (chosen) | 12.3 s | 22 s | 129.6 | 0.59 s |
| 16 | 14.5 s | 22 s | 132.8 | 0.07 s |

Blocks take 113.3 B/event and the index 3.1. Threshold 8 is the highest of these that stays within 130. `Apply` took 8 s of the first run, mostly to decompress blocks on one goroutine for the index. Decoding in parallel, or sending the event IDs with the command, would remove most of that.

`Verify` took 12.7 µs for each event while it read an index page for each. Caching pages and ending the page search at the match gave 3.2 to 4.0 µs.

## What the fault tests found

**A write error could end the process.** I first let Pebble's `Fatalf` return for commit errors and recovered its panics. When log rotation fails, Pebble panics with a mutex unlocked, and a deferred unlock turns that into a fatal runtime error. Now the file system wrapper records the error and blocks the goroutine, so Pebble never sees it. Each write runs on its own goroutine, so that its caller still gets an error.

**One flipped bit in the manifest gave wrong data.** Pebble took the damage for a torn write, forgot the tables after it, and replayed the newest log on the rest. The result lacked old keys and had new ones, so it was no rollback, and no checksum could see it. Now each batch replaces a numbered marker, so a gap leaves a marker too many. The check opens the files read-only, because a normal open deletes tables that the manifest does not list.
