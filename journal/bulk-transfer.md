# Bulk import, export and pages

## Problem
A depot has 5 million events, 2.3 GB as JSON Lines. Loading them as pushes takes about 5,000 sequential round trips and is held to 10,000 events/s for each client. Exports must run at 1 million events/s in under 100 MiB and survive a kill.

All figures are for the 5 million preloaded events of `workloads/depot.json`, with the nodes and the client on 10 cores of a 32-core AMD EPYC virtual machine and one disk (207 MB/s synced). Other jobs kept its load average between 25 and 65, so absolute times are pessimistic and vary by a third.

## Import
The client seals and compresses blocks, which the nodes store as they are. A block names its start cursor and commits only onto that head. That one rule makes pipelining safe (a block cannot pass a lost predecessor) and makes retries stateless (the store's head says where to resume, and its hash proves that the store holds a prefix of the input).

A regular file is parsed twice, because a bad line at the end must not leave millions of events that cannot be removed.

| Step | Result |
|---|---|
| `lineal import` with `encoding/json` | 49 s, 218 CPU s in the client |
| With `jsontext` for lines and payload validation | 42 s in two runs, 83 and 91 CPU s |
| The same events from a generator, without JSON | 27, 32 and 37 s |

`jsontext` also removed a hazard: `encoding/json` matches field names in any case, accepts a field twice, and maps distinct unpaired surrogates in IDs to one character.

What did not help, in seconds per million events on three nodes:

| Guess | Before | After |
|---|---|---|
| The disk is the limit: data in memory | 6.4, 8.6 | 6.0, 7.0 |
| The window is too small: 32 blocks instead of 8 | 6.4, 8.6 | 7.2, 7.7 |
| The window moves as one batch, so the stages do not overlap: pace the submissions | 7.2, 7.7 | 7.5, 8.4; with 24 blocks 6.9, 7.1 |
| The client is the limit: one prepared request | 6.4 | 5.6 |

The limit is the leader's node loop, which was busy for 5.5 of 7.8 s. A third of that decodes the block to get the event IDs, a third inserts them into and deletes them from the sequencer's map of proposed events, and a fifth looks them up in the index. The disk lanes need 2.6 s per million each. Sending the IDs beside the block and keeping proposed imports as ranges could therefore give up to twice the speed. It is not done. Until then an import also delays other stores on the leader's node, by about 3.5 ms for each queued block, which is why the window stays at 8.

## Export
The nodes send stored blocks; the client decompresses, verifies and encodes them.

| Version, run alternately | Seconds | CPU seconds | Peak MiB |
|---|---|---|---|
| One goroutine decompresses, one encodes | 7.3, 7.6, 7.9, 8.2 | 15 to 16 | 37 to 44 |
| Both stages four blocks ahead, in parallel | 4.0, 5.5, 4.6, 5.3 | 18 to 21 | 61 to 75 |
| The same into a file, with checkpoints | 5.1, 6.0, 6.3 | 25 | 58 to 69 |

That is 0.8 to 1.3 million events/s, so not reliably the target on this busy machine. The exported file was identical to the imported one. The parallel version used more CPU, because it allocates each block's buffers over a tiny live heap and so collects garbage every few blocks. The export now raises the collector's target under a memory limit. That was measured only on 1.5 million events, on one node and on saturated cores, where just the CPU time means much:

| Collector | Seconds | CPU seconds | Peak MiB |
|---|---|---|---|
| Default | 2.7, 4.0, 3.6 | 5.6, 6.0, 4.9 | 45, 46, 55 |
| Limit of 64 MiB | 2.4, 2.8, 2.7 | 3.7, 3.7, 3.4 | 89, 85, 84 |
| Limit of 52 MiB (chosen, for slack below 100) | 2.45, 2.60, 3.35 | 4.5, 3.9, 4.4 | 74, 75, 78 |

For resumption, a cursor on every line would need no second file, but the exports of two stores with the same events would differ, and a filtered export could not record its progress. Rehashing the file on resume costs a full pass and fails with filters. So a separate checkpoint holds a size and a cursor. It is written after an fsync of the data, off the writer's path.

JSON Lines cannot hold a payload's line breaks, and SSE cannot hold a CR. Refusing such payloads would refuse every pretty-printed `curl` request, and normalizing them would break the promise of identical bytes. They are sent as an equivalent `data` plus the exact `data_text`.

## Page cost by position
Median and 95th percentile in ms of 150 pages at random positions within 190,000 events after each seq, from a Python client. Each includes the read of the head and the decoding of a block.

| Page | 1,000 | 1.2 M | 2.4 M | 3.6 M | 4.8 M |
|---|---|---|---|---|---|
| 100 forward | 5.6, 8.6 | 5.5, 7.9 | 5.6, 7.9 | 5.7, 8.0 | 5.7, 8.2 |
| 1,000 forward | 8.6, 13.8 | 8.5, 12.8 | 8.7, 12.5 | 8.9, 15.4 | 8.6, 12.1 |
| 100 backward | 5.3, 7.0 | 5.5, 7.0 | 5.3, 7.1 | 5.4, 7.0 | 5.2, 7.2 |

One SSE reader catches up at 350,000 events/s with `curl`, and `lineal tail` at 110,000 (one run each).
