# Garbage collections in a storm

## Problem
At scale 0.1, `storm.json` in key scope missed the depot's limit (excess p99 of 100 ms in every window) in about half of the
runs, mostly when the catch-ups ended ([catch-up.md](catch-up.md#the-whole-workload)). I expected that a lower rate of the
lane would be the fix, since the catch-up had 20 s to spare. That was wrong: see the table below.

Unless a section says otherwise, runs last 100 s with the depot's preload cut to 500,000 events:

```sh
SCALE=0.1 WORKLOAD_FILTER='.duration_s = 100 | .groups[0] |= (.preload_events = 500000 | .readers[1].backlog_events = 500000)' \
  scripts/bench-storm.sh storm
```

## Cause
Without returning devices, the depot's windows are 20 to 36 ms. In a storm, a node allocated 400 to 750 MB/s and collected
garbage once or twice a second, for 30 to 75 ms each time.

An execution trace of 6 s showed that every long wait of a flush lay in a collection's mark phase. One of four processors then
marks, and the readers that the lane has admitted keep the other three busy, since each allocation must assist the marking. The
Go scheduler polls sockets and takes preempted goroutines promptly only when its local queues are empty. A preempted flush waited
29 to 44 ms. The lane made it worse: a tick that came late added credit for the whole time that had passed.

The allocation profile had two parts:

| Time | Share of the garbage | Source |
|---|---|---|
| While most devices download | 74% | About 43% of the blocks missed the cache. Pebble allocates a buffer for each, and the cache a copy |
| When they finish | 44% | Each reader near the head got its own copy of the feed's tail, grown by `append`, under the feed's mutex |
| | 15% | The snapshot of the queue for each device that goes live, about 300 KB and also grown by `append` |

The devices that finish also start their rebases and their live traffic. That took a node to 3.0 of 4 cores, while the lane kept its
64 MiB/s for each core, below which it ignored the busy share.

## Changes
1. **Readers share the tail, and a snapshot is sized once** (7f65bbe). At the end of the storm, a node allocates 210 to 290 MB/s
   instead of 600 to 750. The first version grew the tail by `append`, which was 13% of the remaining garbage; it now doubles.
2. **The block cache borrows an eighth of the memory that connections leave unused** (50d303d): about 250 MiB instead of 128 here.
   Collections fall from 1.4 a second to 0.4, for about 250 MiB more resident memory.
3. **The busy share limits every rate above the assured one** (02c23a9), and the limit is 0.6 instead of 0.5.
4. **A late tick adds no credit** (02c23a9).

On a guest with no other work, two runs each, all with changes 1 and 4. The cache had a fixed size there:

| Cache, MiB | Busy limit | It applies above, MiB/s per core | Depot's worst window, ms | Catch-up p50, s | p99, s |
|---|---|---|---|---|---|
| 256 | 0.5 | 64 | 58, 62 | 31, 26 | 59, 52 |
| 256 | 0.5 | 32 | 45, 44 | 26, 27 | 53, 54 |
| **256** | **0.6** | **32** | 61, 51 | 20, 19 | 48, 46 |
| 128 | 0.6 | 32 | 151, 56 | 28, 26 | 55, 53 |

The window of 151 ms began at 80 s, when the downloads were nearly over. That run's vCPUs waited 29 s for their host, which may be the cause.

The second row is best there, but it is fragile. On a guest whose host was busy, the same work took about 1.5 times the processor
time, so live traffic and uploads alone used half of a node. One run each, with change 1:

| Cache, MiB | Busy limit | Above | Late tick | Depot's worst window, ms | Catch-up p99, s |
|---|---|---|---|---|---|
| 128 | 0.5 | 64 | Adds credit | 171, and 197 in a second run | 73, 76 |
| 128 | 0.5 | 32 | Adds credit | 75 | **108** |
| 256 | 0.55 | 32 | Pauses | 75 | 86 |
| **256** | **0.6** | **32** | **Pauses** | 78 | 59 |

The host's load differed between these runs, so they show only that a lower limit can make the catch-up miss its 90 s. With 0.5, the lane stayed at its floor.

To measure change 4 by itself despite that noise, two runs with the small cache switched it on in every other window. The windows
from 35 to 95 s had a mean excess p99 of 86 ms with it and 101 without in one run, and 85 and 105 in the other.

## Result
The whole workload of 300 s in key scope, alternating on a guest with no other work. Every run passed the checker.

| | Before (13467cf) | After (c8b9312) |
|---|---|---|
| Catch-up p50, s | 35, 36, 35 | 23, 21, 19 |
| Catch-up p99, s | 61, 63, 61 | 50, 48, 47 |
| Depot's worst window from 30 to 100 s, ms | 169, 266, 104 | 77, 55, 46 |
| Its worst window after that, ms | 52, 197, 49 | 233, 95, 51 |
| Largest node, MiB | 1,752, 1,122, 1,095 | 1,411, 1,408, 1,422 |
| Time that the vCPUs waited for their host, s | 52, 1,004, 3 | 984, 94, 5 |

From these runs I concluded that only a busy host causes late windows after the storm. Six more, at a195c7e, showed that to be wrong:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Catch-up p99, s | 49 | 48 | 49 | 50 | 47 | 48 |
| Depot's worst window from 30 to 100 s, ms | 66 | 39 | 59 | 139 | 45 | 50 |
| Its worst window outside that, ms | 53 | 124, at 150 s | 80 | 76 | 68 | 205, at 275 s |
| Time that the vCPUs waited for their host, s | 6 | 3 | 9 | 978 | 15 | 6 |

The late windows of runs 2 and 6 are unexplained, since those runs kept no metrics. A stall of the disk that the three nodes share is
the first thing to check, with `lineal_disk_task_seconds`. It explained a window of 161 ms at 235 s on a shared machine: the kernel
wrote back 430 MB of another program's files in one second, and the nodes' syncs took up to 128 to 256 ms.

Costs elsewhere, three alternating runs each:

| | Before | After |
|---|---|---|
| 200 readers beside a live store: CPU s per million events | 0.08, 0.11, 0.08 | 0.11, 0.08, 0.12 |
| Its live p99, ms | 18, 11, 18 | 13, 11, 16 |
| One reader of 2 million events from an idle four-core node (shared machine), s | 2.28, 2.26, 2.26 | 2.37, 2.24, 2.08 |
| 50 such readers, s | 6.5, 6.4, 6.6 | 6.1, 6.1, 5.8 |
| `lineal export` of those events, s | 1.10, 1.10, 1.03 | 1.10, 1.09, 1.08 |

## The crews' late window
In all those runs the crews' worst window was about 5 s. I first took it for a silent outage that no server could shorten, but without
the regional stores the same window had 39 ms. Their live traffic exceeds the flush budget, so the nodes sent quiet stores a heartbeat
every 15 s instead of 5. That saved at most 160 of a node's 55,000 writes a second. The longer interval now needs 2,000 connections for each core.

| One full run each, on a shared machine | Before | After |
|---|---|---|
| Crews' worst window, excess p99 in ms | 5,088 | 92 |
| Their largest excess from 80 to 110 s, s | 28.5 | 8.6 |
| Time to drain, s | 28 | 9 |
| Depot's worst window, ms | 161 (the write-back above) | 81 |

## Not built

| Option | Reason |
|---|---|
| Pause the lane for the whole mark phase | The runtime does not report that phase; a late tick is its observable effect |
| Serve the shortest backlog first, to spread the completions | Long backlogs on poor links need 27 s or more, and would start last |
| Keep a store's readers together, so that they share more blocks | They would also finish together, and short backlogs would wait for long ones |
| Share one snapshot between the devices that go live | A feed has about three a second, and its queue changes a hundred times as often |

A storm whose blocks exceed the cache still allocates as before. The last row of the first table is such a case.
