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

## In a browser

The test: Chromium with IndexedDB joins an idle depot of 5 million events over a 20 Mbit/s proxy, with a token. The view has 35.6 MB in 503 parts. With the log's first blocks the device downloads 36.9 MB, so the link's limit is 14.8 s. The machine was shared, with a load of 50 to 110 on 32 cores. Every run's view had the checksum of a full replay.

| Seconds until live | 60 ms round trip | 200 ms |
|---|---|---|
| 6 requests to one node | 22.0, 20.7 | |
| The same, without waiting for each part's write | 20.7 | 42.4 |
| 12 requests, spread over three addresses (chosen) | 17.2, 16.8, 18.9 | 26.8, 26.9, 28.5 |
| The same with one address | 20.7 | |
| The same with a node killed during the download | 16.6 | |

The first guess, that writing the parts held up the requests, was wrong, and that change was removed. The limit is round trips: each part has its own URL and so its own CORS preflight, and HTTP/1.1 gives a host six connections. One address without HTTP/2 therefore misses 30 s at 200 ms. A request for several parts would remove that; it was not built.

The checkpoint ended 2 to 5 s after the device was live, and the page's longest pause was 1.1 to 2.2 s. At 3 Mbit/s and 300 ms the join took 100 s, against a limit of 99 s. The worker needed 101 s and 1.1 GB for the first snapshot.

Downloaded parts are stored as they arrive, in a log of their own that other tabs never read. They are deleted before the checkpoint, which needs their quota, so a crash in between repeats the download. At first a failure to read or write that log was ignored, since the server has its content. The test that fails each transaction in turn caught that this hid a disk error. Now only a full quota is tolerated.

The bundle grew to 61 KB gzipped, and its test's limit from 60 to 64 KB.
