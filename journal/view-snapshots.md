# Snapshots of the view

## Problem

A new device downloaded a depot's whole log: 567 MB, for a view of 32 MB.

## Where the cluster keeps them

These options were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| In the store's Raft group | Tens of MB each minute would queue ahead of pushes, and be written several times by the log and by compactions. |
| In Pebble, outside Raft | Still compacted beside live data. |
| In an object store | A second system to run. |
| Plain files on each replica, without a sync | Chosen. A loss costs only time, so a checksum is enough. |

A part's boundaries follow from its keys and its ID from its plain entries. Fixed-size parts would all change after one insertion. An ID of the compressed bytes would differ between the SDKs, and a device could not find its own parts without compressing its view. The compression is gzip, because browsers and Node.js 20 have it built in and have no zstd encoder.

## The feed of changed stores

| Option | Verdict |
|---|---|
| A replicated index by last change | Exact, but a write for each store and checkpoint, and a new stored format. Not built. |
| Each replica remembers changes by Raft index | Survives a leader change, but indexes repeat after a restore or an accepted loss, which could hide a change. Not built. |
| Each leader remembers its term's changes, from the first read on | Chosen. It costs nothing without a reader. A position that a leader does not know leads to a full list of the partition, so every doubt ends in a repeat and none in a gap. |
