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

## The Go device and worker

| Question | Choice | Alternative, not built |
|---|---|---|
| When to search | Beside the catch-up, from a backlog of 10,000 events | Before connecting: every app without snapshots would wait for it |
| The connection during a download | Closed, so the parts have the whole link | Kept without delivery, so that events with keys could be pushed. It needs a new protocol message. |
| Resuming | The stored manifest competes with the latest by cost | Always the latest: 40 s of a depot change every part (42.64 of 42.65 MB) |
| `OnConfirmed` | A stored cursor of its own | No snapshots for apps with that callback |
| The worker's state | None: it loads its previous snapshot | A cache of views, which would save one download for each refresh |

Two loops were found by reasoning. A link slower than the log would take one snapshot after another and never push, so a minute of connection follows each. A download longer than the parts' retention would restart for ever, so two failures lead to an hour of the log.

## Measurements

Each row is one run of `run --snapshots` with the workload's seed, and passed the checker. The machine was shared, with a load average of 40 to 130 on 32 cores. A star marks a run in which the harness reported its generator as a bottleneck.

The first version refreshed at a quarter of the snapshot's size, used gzip's default level, found outcomes after the download, and took any snapshot that was smaller than the backlog.

| Workload | Version | View, MB | Link limit, s | Catch-up p50, s | p99, s |
|---|---|---|---|---|---|
| `first_sync.json`, keys | First | 42 to 45 | 17 to 18 | 22.9 | 25.9 |
| The same, whole store | First | 42 to 45 | 17 to 18 | 23.4 | 33.8 |
| The same * | Final | 41 to 43 | 16 to 17 | 24.4 | 50.3 |
| 50 million events, one node, 100 s, keys * | First | 65 | 26 | 37.8 | 41.3 |
| 10 new devices on poor links (3 Mbit/s), keys * | First | 41 | 108 | 223 | 346 |

- In store scope, the slowest device had been offline for 400 s, and pushed that period's events only at the head. In the second such run, the generator lagged by over 2 s in that window, so it says nothing about the final version.
- The view of the longer log is larger, because more jobs have a signature. The time follows the view's size.
- gzip's best level shrank the same view from 42.3 to 40.8 MB. Refreshing at an eighth, and finding outcomes during the download, were not measured alone.

One regional store of `storm.json` in key scope has a view of 5.2 MB, and 250 backlogs of up to 100,000 events:

| Rule | Snapshots installed | Catch-up p50, s | p99, s | Generator's lag p99, s |
|---|---|---|---|---|
| No worker * | 0 | 10.3 | 23.9 | 0.1 |
| Smaller than the backlog * | 188 | 26.1 | 36.8 | 1.3 |
| Less than half of it (final) * | 94 | 23.6 | 32.8 | 0.8 |

The guess that snapshots would help this storm was wrong. They save few bytes there, and pause pushes. The generator held every installed view (5 to 10 GB against 1.2), so its share of the loss is unknown.

## On machines with no other work

At f625b01. [The manual](../docs/performance.md#first-sync) has the table.

- The median device needs 22 to 23 s in both scopes, and the slowest of 20 needs 23 to 35 s. Three of six runs miss 30 s.
- The storm's loss is smaller, but real. In four pairs, p50 was 3.6, 3.6, 3.9 and 4.2 s without a worker, and 6.3, 8.8, 7.5 and 8.0 s with one. The generator's lag p99 rose from under 5 ms to between 139 and 350.
- The factor stayed 2. A factor of 3 would take no snapshot in that storm, but a depot's device would then read up to 1.2 million events, or 70 MB, which takes 28 s before any live event. The better fix is to let pushes continue during a download.
- A depot's refresh uploads over 99.9% of its bytes again, because its events change every part. Parts are reused only where changes are local in key order.
