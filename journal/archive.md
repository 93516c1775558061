# The archive

## Problem

A full backup of a month of the fleet takes 37 hours, so a destroyed cluster loses days of events. Nothing ever leaves the disks. The archive is a continuous backup first. Its format must also allow eviction and a restore that serves from the heads alone.

## Design

```
manifest.json                        owner, partition count, random ID
partitions/00017/manifest            the only object that is replaced: a list of runs
partitions/00017/packs/GEN-BUILD-N   immutable: extents, and in a run's last pack its index
```

A partition's archive is a small LSM tree. An upload adds one **run**: the new events and tombstones of the changed stores, sorted by store, and an index. It costs one PUT of a pack and one conditional PUT of the manifest, whatever the number of stores. A repack replaces the newest runs with one. The index has two sections with their own checksums: the stores' **heads** with the run's pack names, and the **extents**. An extent is at most about 1 MiB of one store's blocks or tombstones, with a CRC-32C, so any part is read by range and verified alone.

Three rules make every stale or foreign writer harmless:

1. **Compare-and-swap.** A writer opens a partition by replacing its manifest with a higher generation. After any unknown outcome it opens again, so there is no "maybe committed" state.
2. **Names.** A pack's name has its writer's generation, and only that writer can commit it. So an unreferenced pack of an earlier generation is garbage for ever, and even a deposed leader may delete it. No grace period or clock is involved. A reader that meets a deleted pack reads the manifest again and resumes at its cursor.
3. **Prefix hashes.** A writer only appends to a store whose archived cursor is in its own log. Within one epoch of the partition, anything else means old or copied disks, and the writer stops. In a new epoch (a restore, an accepted loss, a takeover) it compares each store: if the archive has more, it stays; if the cluster has more, it is appended; if each has something that the other lacks, the store gets a new **timeline**, and the old one stays until the store is deleted.

### Options for the commit

| Option | PUTs per upload | Why not |
|---|---|---|
| One object per store | 288 million a day for the fleet, at one a minute | Cost |
| Numbered log objects with `If-None-Match`, as in Delta Lake | 1 | Once old numbers are deleted, a stale writer can create one again, believe in its fork and delete live packs. That needs a listing after each commit, and checkpoints as a second kind of object. |
| Names with the Raft term, no conditional write | 2 | Works with every provider, but terms repeat on old or copied disks. |
| One pack per node | 2 per node | Fewest requests, but a partition's history is then spread over the objects of its former leaders, and deleting one needs agreement between partitions. |
| **A manifest with `If-Match`** | 2 | Chosen. A probe at the start refuses a provider that ignores the condition. |

A directory has no compare-and-swap. A file lock would let a paused process block its successor. Instead a writer creates a temporary file, deletes all other temporary files, compares the version and renames its own. Of two concurrent writers, at least one sees the other's file.

### Finding the changes

Listing the heads at each upload would force a checkpoint, and finding a store's new tombstones would scan all of them: millions for a depot, every 15 s. A tracker in `Apply` records the changed heads and the latest tombstone keys instead. It exists only while a writer is open, so an outage uses no memory. The scan remains for a new leader.

### Deletion

A deletion is a time in the store's head. After the grace period, an upload raises the store's `min_timeline`, which is permanent, and marks its run. A repack of all runs then drops the extents below that timeline. Because the decision and the rewrite are separate steps, a concurrent revival cannot lose data. A repack keeps large packs of few stores as they are, so a purge rewrites the store's own packs and the recent ones, not the partition's history.

### Library

`minio-go` adds 3.1 MB to an empty program with `net/http`, and has no cgo. `aws-sdk-go-v2/config` was not measured: the module proxy did not serve one of its dependencies.

## Measurements

The S3 server is `bench/s3server`, with 30 ms of delay.

**Cost to the main job.** `scripts/bench-archive.sh on|off PORT WORKLOAD …` with `--duration 55s --warmup 15s --sdk-share 0.1`, three nodes, three alternating runs on a quiet 32-core machine, with the three rows side by side. The fleet is `fleet_steady.json --scale 0.02 --conflict-scope keys --secure --report-networks office,lte`. No repack falls into these runs.

| Load | Cores, off | Cores, on | Crews' excess p99 in ms, off | On |
|---|---|---|---|---|
| Fleet on 6 cores | 2.58, 2.45, 2.51 | 2.85, 2.71, 2.56 | 30.6, 30.9, 31.1 | 35.2, 32.2, 31.6 |
| Fleet on 2 cores | 1.74, 1.78, 1.87 | 1.90, 1.82, 1.74 | 161, 165, 253 | 836, 221, 145 |
| `small_stores.json` on 4 cores | 3.30, 3.21, 3.16 | 3.35, 3.36, 3.23 | 209, 40, 38 | 93, 63, 49 |

The medians of CPU time rise by 8.2%, 2.5% and 4.1%. That of p99 rises by 4% with idle cores, and by 34% and 56% near saturation, where the runs of each kind differ more than that. The host delayed the first run with an archive for 34 CPU seconds, against 1 to 4 in the others. A profile has 4.4% of the samples in the archive and its HTTP client: 1.0% joins and compresses blocks, 0.8% reads them, and 2.1% is the requests.

**Loss in a disaster.** Three nodes with 1,024 partitions took 700 pushes a second, half of them to stores with one event. One node was killed, and the others 0, 1.5, 4 and 9 s later. After `dev --from`, the oldest missing event was 14.8, 14.9, 14.9 and 14.9 s old, out of about 30,000 in each run.

**Restore.** 200,000 stores with 5 events each verify and restore in 11 s on a busy machine. The time still grows with the history.

**Requests.** With the fleet's 200 stores in each partition and an interval of 250 ms, at most 2,000 uploads took 4,518 writes and 2,340 reads, and wrote 129 MB for an archive of 39 MB. In a model of 200,000 uploads, a partition has at most 35 runs, and repacks rewrite each byte 5.5 times.

## Checks and wrong guesses

The simulation runs the real storage and uploader with lost, late and slow requests, deposed leaders, foreign clusters, losses and takeovers, and reads the whole archive after each change of the bucket. 400 seeds pass. A second test crashes the leader in each of the 71 requests of a script, in three ways.

- It found that a deletion was dated at the start of its upload, so a slow bucket shortened the grace period.
- Of nine planted bugs, 40 seeds caught six. The others (a deletion after an unknown outcome, a comparison without tombstones, an ignored epoch) got tests of their own.
- Every upload first waited for admission. At up to 0.5 s each, that would have doubled the loss under overload, so only large ones wait now.
- A revival that leaves the store open, and a deletion after a plain upload, both lost events: K448 to K450.
- A revival breaks "a deletion wins" in the merge of damaged replicas, which now orders the two by their indexes.

[Eviction](eviction.md) and [a quick takeover](takeover-from-summaries.md) have their own entries.
