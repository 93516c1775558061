# Topics

[`spec/topics.md`](../spec/topics.md) has the rules. This file has the reasons, the state of the work and what remains.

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

TLS and WebSocket add 26 B to a write, and heartbeats about 0.7 MB an hour (both computed). Without state, a technician thus gets 28 MB an hour, with a zstd stream 16, and with a structured stream 11.6. Batching four events would add 100 ms. So a busy connection gets a structured stream of its own while memory lasts, and catch-up uses structured frames without state.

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

Five times that is 7.7 to 11 s for a first sync, so **P2 has no margin yet**. The scan of one connection is sequential. P1, P2 at full size, and the cost of the filters and of `Event.Topics` to the main job are not measured.

## What is done

| Part | Files under `internal/` | Tests |
|---|---|---|
| Formats, selection, masks, excerpts | `protocol/eventlog/{topics,subscription,excerpt,metadata}.go`, `protocol/wire/topics.go`, `sync.proto` with its Go and TypeScript code | `eventlog/topics_test.go`, with vectors from a second implementation |
| Write path: devices, HTTP, import, export, backup | `core/sequencer`, `core/leader`, `storage`, `protocol/api*` | `httpapi/topics_test.go`, `cmd/lineal/topics_test.go` |
| The queue's rule | `core/sequencer/filtered.go` | `spec/topics.pml`; `TestFilteredDevicesKeepPromises`, which fails at seed 2 without the wait for dependencies |
| Index | `storage/topicindex.go`, `server/logread/topics.go` | `storage/topicindex_test.go` |
| Live delivery, catch-up, backfill | `server/gateway/delivery/{filter,router}.go`, `server/gateway/excerpts.go` | `delivery/filter_test.go`; `httpapi/filtereddevice_test.go` is a minimal device |
| HTTP reads and pushes with a subscription; tokens; `push`, `tail` and `token` | `server/httpapi`, `server/auth/topics.go`, `cmd/lineal` | The above, and `auth/topics_test.go` |

No SDK can subscribe or commit topics. Their signatures are only in the specification, so that no stub is public. The manual does not mention topics. `client.LogEvent` has gained `Topics`, which its JSON omits while it is empty. The only tested fault is a stopped leader.

## Work packages

They share no files. 4 needs the state machine of 2 for its devices, and can start with the checker and the minimal device above.

### 1. Server

Files: `internal/server`, `internal/storage`, `internal/core`, `cmd/lineal`.

- `authors`, `outcomes` and `drops` refuse limited tokens, and `outcomes` takes no masked cursor. Recovery needs both (`httpapi/authors.go`). So do `push` and `export` with a limited token, which read the plain head.
- First sync: scan several blocks in parallel, and avoid the allocation of keys in `eventlog.Reader`.
- A node without a replica skips nothing. Forward `SkipUnselected` in `node/blocks.go`. HTTP streams and backward pages do not use it either.
- A stream reserves 2 MiB and its tables for one connection, and without one P1 is missed. Measure the structured state with zstd frames that have none; that needs a new `Encoding` in both SDKs.
- Sealed metadata is not compressed: 34 B for each event instead of 16.
- Memory: a filtered session's builder (up to 256 KiB and one event, between flushes), the scan's buffer and the topics in `delivery/tail.go` are not in the account. The sizes in `httpapi/{blocks,import,memory}.go` and `archive/upload.go` omit the metadata.
- Redirects during catch-up, `failed_seq`, the archive and reads of all stores have no test with topics.
- A masked cursor is never a proof, so a store with only filtered devices cannot prove a loss.

### 2. Go SDK

Files: `client`, `internal/device`, `spec/scenarios`, `examples` in Go.

- Topics on pending events, replacements, versions and own confirmed events, in memory and SQLite. They count towards size limits, and never reach the reducer. `LogEvent` already has the field, and `eventstream/message.go` omits it from JSON.
- `syncstate`: excerpts, held events, the empty queue, the scope checks, the switch and its backfill, `reset`, recovery, and `topic_forbidden`.
- `client/tokenrights.go` takes the right `topics` for one that writes every type.
- `Reader` with topics: `apiwire.Query.Subscription` works with `apiclient` already.
- Write the scenarios first, because package 3 runs them too.

### 3. TypeScript SDK

Files: `sdk/client`, `examples` in TypeScript. The same as 2, and:

- The digest and the delivery hash, checked against `spec/topics-vectors.json`. Sort by UTF-8 bytes. SHA-256 must work without `crypto.subtle`.
- One subscription for all tabs; held events in IndexedDB, SQLite and React Native; a storage mark that 0.3.0 refuses.
- A rebuild of 50,000 held events must fit P2's second.

### 4. Checker, simulator, harness and audit

Files: `internal/harness`, `cmd/lineal-harness`, `internal/base/planted`, `workloads`, `audit`.

- The history's records and the rules T1 to T5, each with a case in `TestRules`.
- Filtered devices and switches in the simulator, through `Feed.AddFiltered`. Planted bugs: an offer before the dependencies are proposed, a switch without a backfill, a router that omits topics, and no scope check.
- Measure the eviction that is described under the rebase queue.
- `workloads/technicians.json`, filtered lean devices, and P1 and P2 with TLS and tokens. Compare `lan.json` and `depot.json` without topics against the previous commit.

### 5. Manual, last

A new `docs/topics.md`, and `guarantees`, `protocol`, `http`, `security`, `storage-format`, `limits`, `cli`, `streams`, `architecture` and the changelog. Then a tester builds a technician's app from the manual alone.
