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

## Later: eviction, and serving from the heads

Not built yet. The format already has what they need.

| Need | Plan |
|---|---|
| Agreement on what is verified | After a repack, the leader reads back the extents up to a sealed boundary and checks the hash chain. It then proposes `evict(store, cursor, archive ID, timeline)`. The command sets the store's first local cursor on every replica, and a snapshot starts there (H5). Pack names are never replicated, because repacks change them; a cursor stays valid. |
| Cold reads | Any node reads the manifest and the extents section, which is immutable and cacheable, then one range per pack. A missing pack means a newer manifest. Archived blocks are joined by size and not at the sealed boundaries, so the immutable block URLs must name cold blocks by the archive's own boundaries. |
| A new timeline of an evicted store | It cannot be uploaded from seq 0. Its head gets a parent timeline and the fork's seq. |
| Deduplication without the history | IDs with a counter: the watermarks (`w`) stay local and answer every new event; only a retry needs a page (`p`). Other IDs need the trie's hashes, 10 bytes an event. Both become further kinds of extent. Tombstones are already extents of their own. |
| H3 | The heads sections alone give every store's cursor, cut and deletion: about 20 small reads a partition, whatever the history. With the watermark extents, a store accepts pushes. A takeover keeps the packs, which is why it needs the same partition count. Without a takeover, the cluster copies the history in the background. |
| A damaged partition | Today an operator deletes its objects, and the leader uploads it again. With eviction, a missing manifest must stop the partition's cold reads instead. |
