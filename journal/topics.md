# Topics

[`spec/topics.md`](../spec/topics.md) has the rules. This file has the reasons. [`topics-typescript.md`](topics-typescript.md) has those of the TypeScript SDK and of the server's later parts.

## Problem

A technician who needs 1% of a depot's events downloads all of them: 440 MB an hour. The targets are 15 MB an hour with the same latency, a first sync of 5 million events in 10 s, and one more job in 1 s. At 20 events a second, that is 208 B for each event, with all framing.

## Measurements

`go run ./bench/topics workloads/depot.json`: one million events, and a subscription to 200 of 20,000 jobs. The machine had a load of 200, so the time is an upper bound.

| | |
|---|---|
| Blocks with an event of the subscription | 1,605 of 1,611 |
| Blocks with an event of one job | 30 |
| Decompressing, verifying and selecting | 0.84 to 0.93 µs for each event of the log |
| Stored bytes for each event | 106 of records, and 34 of topics (`job/UUID` on 85% of the events); 16 with zstd |

| Envelope bytes for each event | 1 in a frame | 4 | 700 | State of a connection |
|---|---|---|---|---|
| zstd | 352 | 220 | 102 | none |
| Structured | 428 | 247 | 77 | none |
| zstd stream | 189 | 129 | 96 | 0.8 MB |
| Structured stream | 125 | 81 | 56 | 2.6 MB after 9,700 events |

TLS and WebSocket add 26 B to a write, and heartbeats about 0.7 MB an hour (both computed). Without state, a technician thus gets 28 MB an hour, with a zstd stream 16, and with a structured stream 11.6. Batching four events would add 100 ms. So a busy connection gets a structured stream of its own, which is [kept small](#the-stream-of-a-filtered-connection), and catch-up uses structured frames without state.

## Decisions

### Where the topics are

| Option | Result |
|---|---|
| Marked conflict keys in the record | Released SDKs would treat them as dependencies and show them to reducers. |
| A dictionary for each block | Few names repeat within 620 events of 20,000 jobs, and every slice or join would renumber. |
| **One list for each event in `Block.Metadata`** | Chosen. A slice is a byte range, a join a concatenation, and the size is additive. Blocks without topics keep their bytes. |

A first draft only bounded the topics of one event. With records of 14 bytes, a block of 256 KiB could then have 75 MB of metadata. All limits count topics instead, and so do the boundaries of blocks.

### The index

| Option | First sync | One more job | Cost |
|---|---|---|---|
| None | 4.6 s of a core | 4.6 s | |
| The conflict index, with spans of 16 blocks | The same | About a quarter of the log (computed) | None, but it has no topics or authors |
| Sequence numbers for each name | The same: 99.6% of the blocks must be decoded | 2% of the log | About 7 B for each event |
| A copy of the records for each topic | 1% of the log | 0.003% | Twice the disk, the archive and the erasure |
| **A Bloom filter for each block** | The same | 2%, and 1% of false positives | About 2 B for each event of a keyed store |

Only the copy helps a first sync, and the scan is within its target. A missing filter means "read the block", so old data needs no migration and the index cannot hide an event.

### Cursors

| Option | Result |
|---|---|
| The plain prefix hash, stated by the node | The hash is a CRC. A limited token could read the cursors around a hidden event and test guesses about it, or solve for 8 unknown bytes. |
| A running hash over the delivered events | No node can verify it without reading the whole subsequence, and a backfill would have to compute it again. |
| A new field of the token for the subscription | A second token format in the server, both SDKs and the command line. |
| **SHA-256 of the cursor, XOR the subscription's digest** | Chosen. `Cursor`, its token and `Hello` keep their form. A cursor is useless with another subscription, and a device can rebind it offline. |

The second hash covers one excerpt and both its cursors, so it chains them without state. Masked cursors are not signed: a signed one, presented as a plain one, would prove a loss that never happened.

### The rebase queue

| Option | Result |
|---|---|
| Log offers alone, as for a lagging device | No new code, but writers in step can keep a key busy for ever. |
| A filtered copy of the queue for each device | The fewest round trips. It needs topics in the queue, refs for each connection, and a second proof of lazy publication. |
| An HTTP turn after a rejection | A second mechanism with its own tokens, expiry and penalties beside the chain. |
| **A position in the queue, and an offer once its dependencies are proposed** | Chosen. One flag for each chain, and the existing `minSeq`. The device has no queue, so it cannot replay on a part of one. |

Conflicts between filtered devices on one key cost a round trip each. One more cost is known from reading: a device in step whose reducer fails on a filtered device's outdated version withholds its whole answer. If the filtered event waits for an earlier event of that device, an eviction ends the wait.

### Changing the subscription

| Option | Result |
|---|---|
| Download the new subsequence | 3.9 MB, or 1.6 s at 20 Mbit/s, for each reassigned job. Removal needs the server. |
| A cursor for each topic | The view is no longer the result of one subsequence in log order. |
| Backfill beside the live connection | Two moving cursors, and a last round with the connection paused anyway. |
| A backfill over HTTP | A second server path, and 200 names exceed the 8 KiB of a proxy's request line. |
| **Hold the events, and backfill the added names on the only connection** | Chosen. The states are "active equals target" and "does not". Pushes wait during a backfill. |

A backfill repeats the whole-store events. A store that has many of them gains little from topics anyway.

### Tokens

A field that narrows `read` would give everything to a node that ignores it, and to each endpoint that forgets it. A separate, lower right fails closed in both cases. "Its own events" would let a token read any client's by naming its ID, so authors are part of the subscription and must be among the token's client IDs.

### The live path

Shared frames stay the same bytes. A feed maps each name to its sessions, so an event costs a lookup for each of its names, and a filtered session gets a write only for its own events and heartbeats.

## On a node

One node on two cores, the million events above as an import, and a backfill over loopback without TLS. The machine had a load of 80 to 100. Each row has three runs, of which the first found the block cache empty.

| Subscription | Time | Bytes |
|---|---|---|
| One job, 22 to 30 events | 266, 43 and 37 ms | 9 to 13 kB |
| 200 jobs, 9,732 events | 2.24, 1.56 and 1.54 s | 0.78 MB |
| The same, decompressing into new memory and the shared cache | 2.82, 1.95 and 1.94 s | |

## The device

| Question | Options | Choice |
|---|---|---|
| Who switches | `Flush`, or a call of the owner | The owner. `Flush` runs on any goroutine, and a rebuild of 50,000 events must not run on the one that saves commits. |
| How a switch is stored | A new table that replaces the view, as for a snapshot; or the difference | The difference, in an ordinary checkpoint. One more job writes about 200 rows instead of 50,000, and needs no new order of writes. |
| Topics in SQLite | A column in four tables; or a topic list after the stored record | After the record. Old rows stay valid, so the migration only adds the table of held events. |
| Progress of a backfill | Stored; or in memory | In memory. A backfill is usually tens of kilobytes. The return to the whole store starts again after a crash. |
| The former client ID as an author | The first draft had it | Removed. `Restart.duplicates` confirms such events, and a limited token would refuse the ID for ever. |
| Which keys a revocation releases | All that only pending events hold; or those that the node names | The first version released all, and so refused the events of a removed topic that the token still permitted. `Error.forbidden_topics` replaced that guess. |
| An imported block that ends inside an atomic commit | A rule for event IDs in both SDKs; or in the server | The first version held each catch-up excerpt until the next one showed that its run had ended. The server sees all records, so the rule moved there. |
| A stream's cursor after a switch | A counter of switches; or a hash | The hash of the held records from the masked start. It needs no state, and a return to the same topics keeps it valid. |

A replay checks the event's own keys before it calls the rebase function. Otherwise a drop could be decided on a view that lacks them.

## What the tests found

| Test | Finding |
|---|---|
| Simulator, 10 of its first 200 seeds with topics | Topics and eviction were written apart. An evicted block keeps no metadata, so the scrub's size of the log lacked the topics, and every such replica was rebuilt again and again. The record of the eviction now counts them. |
| Simulator, seed 238 | A crash lost a switch to the whole store, but kept a whole-store event that was committed after it. The device then refused its pending events. The first fix made such an event force the whole store again, which would have stopped a device with a limited token for ever. Go already stored a switch before any later commit, so that became a rule of the specification and the simulator. |
| Simulator, 4 of 6,000 seeds | A device never finished its return to the whole store, because connections kept moving its cursor. The SDKs do not connect meanwhile; the simulated device did. With that corrected, 5,200 seeds that include those four passed. |
| Differential test, 28 of 150 scenarios | No wrong view. The SDKs differed in when a backfill starts again, in a partial excerpt's progress, and in the reported wait after a switch. 450 scenarios now agree. |
| The audit | A refused event that was kept for the app counted as unsettled, so its stream never ended it. `IsRefused` is now stored. A recovery at first made it eligible again, which could have confirmed an event after its refusal. |

The five planted bugs are caught at seeds 3 to 83. The simulator has no limited tokens, and its filtered devices have no streams; the scenarios, the SDKs' tests and the audit cover those.

## The stream of a filtered connection

The first run of `workloads/technicians.json` gave 23.4 MB an hour, and 10.1 with a memory budget of 16 GiB. A stream reserved 2 MiB and its tables, so the default budget had room for few of the 280 devices.

The zstd encoder takes 0.8 MB, and on frames of one event it mostly finds the previous use of a topic. The structured encoding can do that with its existing instructions. A zstd stream of raw blocks needs no encoder and no change in any decoder, unlike the new `Encoding` that was planned.

| Encoding, one event in a frame | Bytes, with 23 authors | State, KiB | Bytes, with 300 authors | State, KiB |
|---|---|---|---|---|
| Structured stream with zstd, before the change | | | 125 | 2,650 |
| The same, with topics as values | 117 | 2,323 | 124 | 2,651 |
| Raw blocks; restart at 1,000 values | 156 | 163 | 186 | 394 |
| At 2,000 | 144 | 257 | 160 | 696 |
| **At 4,000** | 137 | 409 | 147 | 928 |
| At 8,000 | 133 | 752 | 138 | 1,270 |
| At 60,000 | 129 | 1,551 | 134 | 1,878 |

The default budget then gave 12.1 MB an hour. A node with many more busy filtered devices still runs out of streams, and the others get about 28 MB an hour.

## Results

Commit d8010b69 against 5420613f, which lacks topics, alternately on a quiet AMD EPYC guest with seeds 41 to 43. Every run passed the checker or the check of the view. The loads ran side by side on separate cores, and d8010b69 had four of them against two, so its CPU times include more contention.

| With TLS, and limited tokens | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A technician's download, MB an hour, at 20.3 to 20.5 events/s | 12.6 | 12.5 | 12.6 |
| Its upload, at 6.7 commits/s | 10.1 | 10.0 | 10.1 |
| Latency to the 280 technicians, p50; p99, ms | 72.5; 556 | 68.5; 430 | 69.5; 474 |
| To all 300 devices, of which 20 get 91% of the deliveries | 85.5; 1,192 | 71.5; 346 | 71.5; 932 |
| The depot without topics, on the same commit | 72.5; 692 | 70.5; 548 | 71.5; 548 |
| Cores of the nodes, with technicians; without | 1.06; 1.21 | 1.02; 1.19 | 0.98; 1.17 |
| First sync of 5 million events, three devices, s | 7.8 to 8.7 | 7.2 to 8.6 | 7.4 to 8.6 |
| One more job, nine times, s | 0.53 to 0.95 | 0.55 to 0.90 | 0.50 to 0.96 |

The p99 of all devices depends on how many of the 20 have a poor link. The first sync has 48,000 events in 3.5 MB, at 20 Mbit/s and 60 ms. Before the Go SDK read its token's topics, one more job cost a refused connection and a backoff: 1.0 to 1.6 s on a busy machine, which was not repeated on the quiet one.

| Without topics: before; after | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Depot in key scope, p99, ms | 692; 692 | 548; 548 | 564; 548 |
| Its nodes' cores | 1.27; 1.21 | 1.12; 1.19 | 1.15; 1.17 |
| Its devices' cores | 1.97; 2.07 | 1.88; 2.02 | 1.91; 2.04 |
| `lan.json`, p99, ms | 37.2; 13.7 | 10.2; 12.1 | 12.1; 11.9 |
| Its nodes' cores | 1.85; 1.79 | 1.70; 1.77 | 1.73; 1.76 |
| Its devices' cores | 2.25; 2.28 | 2.05; 2.27 | 2.11; 2.26 |

The host delayed the first run of 5420613f. Whether the CPU times differ by more than the contention is open. On a busy machine, three alternating runs of `lan.json` and of the SDK's `BenchmarkCatchUp` showed no difference beyond their spread of 20%. That catch-up allocates 3.6% more bytes, because `Event.Topics` adds 24 B to each record and to each call of the reducer.

## What remains

- The scan of one connection is sequential, and limits the first sync.
- Sealed metadata is not compressed: 34 B for each event instead of 16. Backward pages do not use the index.
- The harness has no filtered lean devices, and no filtered devices on a preloaded log.
- The eviction that is described under the rebase queue is not measured.
- A masked cursor is never a proof, so a store with only filtered devices cannot prove a loss.
