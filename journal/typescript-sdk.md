# The TypeScript SDK

All figures are from a shared AMD EPYC machine whose load average was 40 to 80, with Node.js 20 and Chromium 156
under Playwright. Repeats differ by up to 40%. The events are the depot's.

## Keeping two SDKs equal

The state machine and the stream logic are line-by-line ports. Compiling the Go packages to WebAssembly was not
tried: the limit is 40 KB, and the reducer is JavaScript anyway.

`spec/scenarios` holds scripts with reviewed output that a Go driver and a TypeScript driver both run. They paid off
at once: the first run differed in two files, because the Go machine had just changed its in-flight limit and its
pushes during catch-up. They cover 94% of the statements of the two Go packages.

For the fault run, the checker needs the witness digests of the views that the rebase function saw. Porting xxh3 and
the witness would have put checker logic into the SDK's language. Instead the TypeScript reducer names each sequence
of events by a hash and reports each new sequence with its last event, and the Go test computes the witness. To see
that this detects something, a device was changed to answer offers without replaying: the run failed with P6.

## Storage: logs, not a row for each key

A row for each view key, as in the Go SDK, means one IndexedDB request for each changed key, on the main thread. That
was not built or measured. The whole view is in memory anyway, so the storage is six append-only logs: a checkpoint
appends its changes as JSON rows of 2,048 keys, and the view log is rewritten once it has doubled. An engine needs only
"append, delete through a key, read after a key", so IndexedDB and SQLite share all the rest. The cost is the rewrite,
and that opening reads up to twice the view: 0.1 s for 20,000 keys, 1.8 s for 200,000 whole payloads.

## Tabs: through the storage, not through messages

Options:

1. Other tabs send commits to the owner and get changes as messages. A commit is then lost or in doubt when the owner
   closes, joining needs a handshake, and a tab can be ahead of the storage, so its view moves backward on takeover.
2. Every tab appends commits to the pending log itself and reads the rows that it has not seen. Messages only say
   "look again". Takeover is the same as a restart.

The second was chosen; the logs make it the same code as opening. Other tabs see only checkpoints, so an owner with
peers writes them without the 200 ms delay. That also avoids timers, which background tabs delay.

### A suspended owner

A suspended owner keeps its Web Lock, so the other tabs did not sync. They now ping it, and steal the lock after two
unanswered pings. Pings are counted, not timed, because the tab that counts may have been suspended too. The former
owner can resume and write a checkpoint before its lock's promise rejects, so the storage needs a fence:

| Fence | Consequence |
|---|---|
| Give up the lock on `visibilitychange` | A hidden tab would stop syncing even when it is the only one, and workers have no such event. |
| Read the last key of the view log, then write | The transaction waits for its tab between the two. A tab that is suspended there blocks all others. |
| Add the next row under an explicit key | A rewrite of the view deletes that row, and the stale write succeeds. |
| Each owner stores the next term number; a checkpoint adds and deletes its own number plus one | Chosen. The add fails if there is a later owner, without a round trip to the tab. It costs one small row for each change of owner, for ever. |

A fenced tab stores its commits without the checkpoint and reloads all rows. Transactions now call `commit()`, so that
none waits for its tab. That broke the two-tab test at once: Chromium then reports completion before it has loaded
rows that it keeps in separate files. The reads are now awaited by themselves. The tests suspend a tab in the debugger;
no phone was tested.

## Bundle size

| Codecs | Codecs alone | SDK with hooks, gzipped |
|---|---|---|
| protoc-gen-es and its reflection runtime | 20.9 KB | 49.2 KB |
| ts-proto on the same library's reader and writer | | 35.7 KB |

## Catch-up

Node.js and SQLite, 200,000 events, a reducer that replaces one of 20,000 job records for each event. The variants
ran alternately, and each includes those above it.

| Change | Events/s, three runs | Kept |
|---|---|---|
| First version | 20,800, 23,000, 20,700 | |
| No output buffer for fzstd | 37,600, 36,200, 29,800 | Yes |
| A checkpoint each second during catch-up, not each 200 ms | 52,900, 47,700, 37,300 | Yes |
| A checkpoint's changes as an array, not a Map | 41,000, 31,300, 35,400 | No |

Passing a buffer looked like the efficient call. The profile showed a third of all time in fzstd's header parser,
which evaluates `buffer == 1` and so converts 256 KiB to a string.

Slicing-by-4 raised the two CRCs from 285 to 310-440 MB/s. They are 8% of the profile, so the byte loop stayed.

In Chromium, single tasks took 250 to 450 ms although the SDK yields after each block. The profile showed major garbage
collections. The guess was TextDecoder's external strings, one for each payload. Decoding ASCII of up to 1 KiB in a
loop changed the longest gap between timer ticks from 317, 355 and 244 ms to 238, 163 and 115 ms, at equal throughput.

The final version, 500,000 events from an empty storage to the end of the last write, checked by reopening it:

| Platform | Reducer | Events/s, three runs | Longest timer gap |
|---|---|---|---|
| Chromium, IndexedDB | The depot's: a revision for each job | 49,900, 61,500, 46,000 | 77-109 ms |
| Chromium, IndexedDB | A job record replaced by every event | 43,600, 39,100, 34,600 | 101-115 ms |
| Node.js, SQLite | The depot's | 109,900, 51,500, 57,700 | 48-90 ms |

The target of 40,000 holds for the depot's app and not reliably for the heavier reducer. A view that keeps every
payload ran at 23,700 events/s with one gap of 760 ms (200,000 events, one run, before the last change).

## A live depot

One browser on IndexedDB beside the depot's 300 devices at 2,000 events/s, committing 7 events/s itself, for 20 s.
Nodes, generator and browser shared 10 cores. One run each. The lag is relative to an HTTP event stream read on the
same machine, so it can be negative.

| Scope | Events/s | Lag p50, p99, max | Own commit to confirmation p50, p99 | Main thread | Longest timer gap |
|---|---|---|---|---|---|
| Keys | 1,971 | -5, 26, 86 ms | 39, 70 ms | 0.33 cores | 82 ms |
| Store | 1,993 | -15, 12, 46 ms | 2.4, 4.5 s | 0.29 cores | 92 ms |

In store scope a commit waits for the whole queue, with its slow links. The Go devices' latency in that run was not recorded.

## A workload that collapses

The first contention test had 8 devices in one process commit a counter without waiting (`number = last + 1`, whole
store), so that every replay replaces every event. Each answer then changes all versions behind it. With about 800
events queued the store confirmed about 10 a second, at about 1,000 replays for each. The profile was flat, so the cost is in
the number of replays. The test then committed batches of 10 and waited for them, until it was [restored](loosened-tests-queue.md).

## Other payloads

`bench/interfaces` has non-ASCII text, nested objects and a view of 50,000 whole payloads. Chromium's main thread in
ms for 500,000 of them, before these changes: decoding text 2,150, zstd 1,700, IndexedDB rows 1,700, maps 1,270,
`JSON.parse` 1,135, garbage collection 1,120, freezing 720, CRCs 640.

| Change | Gain by itself | Kept |
|---|---|---|
| Space catch-up checkpoints by their size, 1 to 10 s | 12.2 to 9.6 s (one run each); nothing at 200,000 events | Yes |
| One row for the commits of a transaction, not one for each | A backlog of 20,000: 5.3 to 2.3 s in Chromium, 2.6 to 2.2 s on Node.js (one run each) | Yes |
| Slicing-by-8 for both CRCs | 70 to 36 ms for 20 MB, in isolation | Yes |
| Freeze with `for…in` instead of `Object.values` | 62 to 25 ms for 53,000 payloads, in isolation | Yes |
| TextDecoder for all text above 64 bytes | No gain above the noise; the longest timer gap rose from 58-64 to 131-156 ms | No |
| `DecompressionStream("zstd")` | Chromium 156 does not have it | No |

With random or 1 MiB payloads, fzstd is the largest cost, at 70 to 90 MB/s. A WebAssembly decoder does not fit the
40 KB limit, and a worker would need a second file or a `blob:` source in the app's content security policy.

## A zstd decoder of our own

Commit da25d56 replaced fzstd with 490 lines that decode into one buffer. The runs below also include grouped text
decoding: one `TextDecoder` call for 32 KiB of payloads, which removes the external string of each event in Chromium.
Thousands of events/s, alternating runs on 4 cores of a shared machine:

| Catch-up | fzstd, one call for each payload | Own decoder, grouped text |
|---|---|---|
| Chromium, the depot's reducer | 109, 111, 116 | 172, 137, 138 |
| Chromium, `orders` | 72, 78, 65 | 104, 86, 80 |
| Chromium, `random` | 27, 40, 36 | 62, 37, 52 |
| Node.js, `random` | 36, 36, 35 | 62, 54, 61 |
| Node.js, `orders` | 84, 89, 76 | 76, 68, 61 |

The last row showed that groups slow Node.js down, so only browsers use them. **The decoder was removed again.** The
target holds without it for all but incompressible payloads, and a standard format's decoder is not this project's to
maintain. An app with such payloads can take it from that commit.

Earlier figures for Chromium were too low: Playwright's network inspector copied every WebSocket message as base64 on
the page's main thread. The benchmark now starts Chromium without a debugger.
