# Commit times beside the records

## Problem
A restore to a point in time, and a read that starts at one, need the time of each commit. Devices of 0.3.0 hash the records, so the time cannot be in them. Topics will need the same path.

## Where the times are

| Option | Result |
|---|---|
| In the record | Changes the prefix hash, and stops released devices. |
| A table of its own, with one key for each commit | A crew's commit is one event, so it doubles the keys, and needs its own merging, snapshots, backups and eviction (by reading). |
| Runs of equal times in each block, with a checksum | Chosen. Whatever slices, joins, replicates or copies a block carries them. A commit costs 11 bytes in its Raft entry, and 2 to 4 once segments are joined (computed). |

The checksum does not cover the block's hashes, so a restore under another store ID keeps the metadata as it is. The run counts must add up to the block's event count, which catches code that slices only the records.

## Who sets them
The leader does, when it proposes. Setting them when an entry is applied would need the time in the entry anyway. The store's head holds the last time, so a new leader with a slower clock repeats it.

The leader's own clock skips pauses and has no wall time, so the time comes from its caller's.

Live streams read a feed's recent events, not the log. Updates between nodes therefore carry the metadata, and the feed removes it from frames: devices have no use for it, and it would add 14 bytes to each.

## Imports
The first design gave each imported event the time of the import. An export and its import then differed, and a migration lost the times. Now an import keeps them, within the previous event's time and the present. Without the upper bound, one line with the year 2999 would fix the time of all later events. A restore has no upper bound, since its cluster's clock may be slightly behind.

Unknown times stay unknown only before the first known one, so a binary search over blocks finds any time.

## A wrong guess
Restores of released backups got the time of the restore. `IsRestore` was sent to the leader but not decoded into the request, because no earlier code had read it there. The test of released data found it.
