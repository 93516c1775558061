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

## The device and the worker

| Question | Choice | Alternative, not built |
|---|---|---|
| When to search | Beside the catch-up, from a backlog of 10,000 events | Before connecting: every app without snapshots would wait for it |
| Resuming | The stored manifest competes with the latest by cost | Always the latest, which on a depot shares no part with it |
| `OnConfirmed` | A stored cursor of its own | No snapshots for apps with that callback |
| The worker's state | None: it loads its previous snapshot | A cache of views, which would save one download for each refresh |

Two loops were found by reasoning. A link slower than the log would take one snapshot after another and never answer a conflict, so a minute of connection follows each. A download longer than the parts' retention would restart for ever, so two failures lead to an hour of the log. The simulator confirmed the first: its device starved while its model lacked that minute.

In a browser, downloaded parts are stored as they arrive, in a log of their own that other tabs never read. They are deleted before the checkpoint, which needs their quota, so a crash in between repeats the download. At first a failure to read or write that log was ignored, since the server has its content. The test that fails each transaction in turn caught that this hid a disk error. Now only a full quota is tolerated.

## Where the time went

The first design had parts of 256 KiB in plain gzip, and closed the connection for the download. gzip's best level had taken the view from 42.3 to 40.8 MB. On quiet machines, the slowest of 20 devices in `first_sync.json` needed 23, 31 and 25 s in key scope, and 35, 28 and 33 s in store scope. With ten times the log, the view had 65 MB, and the slowest needed 34 and 35 s.

A trace of each device's status, in seconds. The workload was cut to 95 s, with the same pending events for its last five devices. Store scope, one run each with the same seed, on one quiet machine:

| Stage | First design: median, slowest | Dense parts and an open connection | Also a transcoded rest |
|---|---|---|---|
| Connect, and find the manifest | 0.3, 0.7 | 0.5, 0.8 | 0.4, 0.5 |
| Download and install | 17.2, 17.3 | 11.2, 11.2 | 11.0, 11.1 |
| Reconnect | 0.2, 0.6 | 0.2, 0.3 | 0.1, 0.3 |
| Events that the snapshot lacked at the start | 2.0, 2.0 | 0.8, 1.6 | 1.0, 1.6 |
| Events that were confirmed since | 1.9, 2.1 | 1.1, 1.4 | 0.7, 0.9 |
| Push 90 to 1,700 pending events | 0.8, 4.1 | 1.0, 4.0 | 0.7, 3.1 |
| Total | 22.4, 26.8 | 14.8, 19.3 | 13.9, 17.5 |

The guess that the path had fixed delays was wrong: the link was already full from the first second to the head. Three stages grow with the view's size, so bytes were the only large gain.

## The encoding of a part

MB for the depot's view of 103 MB, extrapolated from its first eighth:

| Part size | gzip | Structured, then gzip | Structured, then zstd | Ten times the log: gzip, structured |
|---|---|---|---|---|
| 256 KiB | 40.8 | 29.0 | 28.9 | 63.0, 48.8 |
| 512 KiB | 40.6 | 27.8 | 27.8 | 62.8, 47.3 |
| **1 MiB** | 40.6 | **27.0** | 27.0 | 62.7, 46.3 |
| 2 MiB | 40.5 | 26.6 | 26.5 | 62.6, 45.8 |

20.6 of the 27 MB, and 39 of the 46, are random IDs and signatures, so no encoding can gain much more. The TypeScript encoder has fewer rules and needs 28.6 MB. Encoding takes 1.1 s in Go and 6.9 s in Node.js, and decoding with `JSON.parse` 2.0 s.

Larger parts also removed a browser's limit, which was round trips: each part has its own URL and so its own CORS preflight, and HTTP/1.1 gives a host six connections. A request for several parts would have needed another endpoint. Chromium on an idle depot at 20 Mbit/s, on a shared machine:

| Seconds until live | 60 ms round trip | 200 ms |
|---|---|---|
| 35.6 MB in 503 parts, 6 requests to one address | 22.0, 20.7 | |
| The same without waiting for each part's write, a wrong guess | 20.7 | 42.4 |
| 12 requests, spread over three addresses | 17.2, 16.8, 18.9 | 26.8, 26.9, 28.5 |
| The same view in dense parts, 21.4 MB, 6 requests to one address | 10.5 | 16.8 |
| A larger view of 32.9 MB, 8 requests to one address (chosen) | 15.0, 14.8, 14.9 | 22.9, 22.5, 22.8 |

## Why a depot reuses no part

Between two snapshots, 30,000 events write to the 220,000 entries, under random UUIDs. If a tenth of the entries change, a part of seven has an even chance to survive, and a part has 1,800. Parts of seven entries would lose most of the compression. A device takes a snapshot only after 200,000 events, and then most entries have changed. So the limit is the data's, and the manual tells apps to keep settled keys together.

## The connection during a download

The first design assumed that an open connection without deliveries needs a new message. It does not: a node stops its blocks when `Progress` stops. The download now belongs to its connection, which gives two things.

- Events with keys are pushed. These workloads gain nothing from it, because one of the first few events of such a backlog conflicts, and needs the log.
- The connection's failover restarts requests that hang. They waited 12 to 15 s for their own timeout before. A silent outage of 2 s now cost Chromium 6.6 s on an idle store, whose heartbeat takes 5 s.

## The rest of the log

After a snapshot a device is 30,000 to 100,000 events behind, and a poor link up to 210,000. Nodes transcoded only up to 131,072 events, and only below 1 MiB/s. Now the limits are 262,144, and 4 MiB/s from the part of the same budget that slower links leave. That gained 0.6 to 1.4 s for each device in the trace above, and nothing in the storm below (p50 2.92 against 2.98 s). With the changes elsewhere of the same period, ten devices on poor links went from p50 163 and p99 211 s to 124 and 150 s on one seed; the first design had 205 and 294 s. Before it, the slowest device with ten times the log needed 29.9 s in store scope.

A refresh at a sixteenth of the size instead of an eighth would gain up to 1.4 s with the large view, by arithmetic. It would double the worker's processor time and the nodes' disk use, so it was not done.

## The storm

With the first design, snapshots doubled the catch-up p50 of one regional store of `storm.json`. The guess was that paused pushes caused it, so a device took a snapshot only below half of its backlog. That was wrong. The generator was the cause: its devices share decoded blocks and one view, but each decoded its own parts into fresh memory, and the page faults stalled it. With 80 returning devices instead of 250, the same code lost nothing. Key scope, one run each:

| Version | 250 devices: p50, p99; generator's lag p99 | 80 devices: p50, p99 |
|---|---|---|
| No worker | 3.3, 20.6 s; 3 ms | 3.0, 20.6 s |
| First design | 7.3, 21.1 s; 274 ms | 2.9, 18.8 s |
| Dense parts, an open connection, shared decoding | 7.7, 17.9 s; 644 ms | 2.2, 16.1 s |
| Also a prepared heap, and any snapshot below the backlog | 3.1, 19.4 s; 74 ms | 2.1, 15.6 s |

## Publishing beside live events

With the worker inside the generator, a depot's excess p99 on fast links rose from 23 to 40 ms. With a core of its own it rose by 12 and by 2 ms in two pairs, so a part of the cost is the nodes'. The largest node also took 270 to 490 MiB more. The likely cause, not traced: one node decodes and hashes each refresh's 103 MB in a burst.

## Kills

For 3 minutes at 6,000 events/s, `SIGKILL` hit a node 23 times, the worker 47 times and eight devices 71 times, 28 of those during a download. The worker alternated at random between the SDKs, so each continued the other's snapshots. Every device ended with the view of a full replay, and each of 2,168 commits was in the log once and had one outcome.

In an earlier run, no worker lived long enough for the first snapshot, and the devices read the log. A worker keeps no partial result.

## 200,000 stores

On three nodes of one 8-core machine, the list took 1.8 s and the feed's first pass 2.7 s. The example read 600 stores a second one at a time, and read all of a partition again after a leader change. With 12 reads at once and a check of `head_seq`, it needs 48 s and 59 MiB for all. A new claim then shows within 0.3 s, and within 0.8 s shortly after a node's kill.
