# One behavior in two SDKs

## Problem

The SDKs shared only written scenarios with ASCII keys. `scan` over U+FF21 and U+1F600 gave opposite orders. A
TypeScript value with an `undefined` member changed at a restart. A Go reducer that changed a value in place escaped
rollbacks, and one that changed an event changed the log that its device retained.

## Key order

UTF-8 order is that of Go, SQLite and most databases, so TypeScript changed. It keeps the default `sort` when no key has
a surrogate. Three options existed for keys that are not Unicode:

- Refusing them lets one event stop every device: `title.slice(0, 80)` can cut a pair.
- Replacing them with U+FFFD merges distinct keys, and hides keys that are already stored.
- Keeping them, ordered by bytes or code points, needs no migration. This was chosen.

## TypeScript values

`set` froze its argument and trusted whatever was frozen already. `Object.freeze({ list: [] })` thus stayed mutable, and a
frozen `Date` passed. Refusing `undefined` members would break `{ ...job, owner: undefined }`, and no check of an object
detects a proxy. So `set` copies. A private field marks the copies, so an update copies only its new objects, and it holds
their depth, so a value cannot grow step by step until `JSON.stringify` overflows the stack. A `WeakMap` could do the same,
but would hold an entry for every object of the view; it was not measured.

The payload `[1e999]` is stored as `[null]`, as it already was after a restart. An error would let any writer stop each
device whose reducer stores payloads.

## Go slices

The SDK copies at its public boundary, in `client/isolation.go`. Checksums after each call would report a change only after
it has damaged the buffers, and would miss a later one. A reused buffer for the event would corrupt apps that keep
`event.Data`. The harness's devices that share a decode cache skip the copies.

## Cost

Catch-up in thousands of events/s, on commit 4a471a4 with and without this change alone. Three alternating runs, on a
machine with a load of 10 to 30 on 32 cores. Go read 1,000,000 events with 4 threads, and Chromium 300,000.

| Client and reducer | Before | After |
|---|---|---|
| Go, depot | 827, 904, 858 | 677, 824, 831 |
| Go, JSON with a key per event | 242, 195, 228 | 223, 199, 242 |
| Go, JSON that stores each payload | 243, 209, 210 | 145, 180, 200 |
| Chromium, `revisions` | 149, 123, 127 | 153, 116, 126 |
| Chromium, `jobs` | 89, 94, 100 | 82, 77, 120 |
| Chromium, `rows` | 56, 67, 73 | 66, 66, 80 |

The third row copied each payload for the reducer and again in `Set`. `Set` now uses the original bytes if the value equals
them. Alternating runs were too noisy to show a gain (213, 220, 270 without copies; 162, 152, 221 with two; 173, 150, 174
with one). Running the three builds at the same time gave 184, 198, 202; then 144, 167, 167; then 153, 178, 175. So it gains 5 to
7%, and this reducer remains 10 to 17% slower than before. The profile attributes that to the copy and the garbage collector.

### Winning it back

Before the second release, a Go catch-up with a parsing reducer was 8 to 21% slower than commit 4a471a4. The structured
decoder and the tracking of reads were suspected. Neither appears in the profile of a catch-up; the copies do.

Go now takes the arguments of 32 calls from one allocation, and the payloads from buffers of 8 KiB, and still reuses no
memory. Second, a checkpoint keeps its batches of changes instead of appending them to one slice. Thousands of events/s,
three alternating runs on 4 cores of a busy machine:

| Reducer | Before | Batched allocations | And batches of changes |
|---|---|---|---|
| Depot | 579, 457, 478 | 466, 471, 627 | 609, 532, 610 |
| JSON that stores each payload | 158, 129, 148 | 148, 170, 186 | 173, 157, 180 |
| JSON with a key per event | 162, 160, 184 | 186, 212, 205 | 195, 172, 200 |

The second change is within the noise; the profile gave it 2%. On a quiet machine, the medians of three runs were 879, 182
and 195, against 889, 167 and 191 for commit 4a471a4. The second check of each block's hash costs under 2% and stays.

In TypeScript the depot's flat payloads had hidden the cost. With the nested `orders` of `bench/interfaces`, 300,000 events
took 6.0, 5.5 and 5.6 s on Node.js, against 4.1, 3.8 and 4.1 for commit 4a471a4. The parser already visits every member to freeze it,
so it now measures the depth too, and marks the root unless a number is `-0` or infinite: 4.6, 4.2 and 4.2 s. A reducer that
stores a part of a payload still copies that part, because marking every object would cost all reducers.

One regression remains. A backlog of 20,000 orders reaches a second device over loopback in 3.4 to 5.8 s in Chromium, against 1.9
to 2.9 s, and in 2.9 to 3.0 s on Node.js, against 1.8 to 2.8 s. The new entries of the Node.js profile are the structured encoder
and decoder, which make the same upload three times as fast on a slow link. Chromium was not profiled.

## Differential tests

One test cannot cover both levels. The state machines are deterministic, so their pushes can be compared exactly
under contention. The stores have timers, so their test keeps them offline between explicit syncs. The first test writes
scenario files, which lets it use every command of the written scenarios without a second driver.

| Finding | Cause |
|---|---|
| `invalid` in one SDK and `too_large` in the other, in at least 5 of the first 8 seeds | They checked type and keys, and depth and syntax, in opposite orders. Go's parser also has its own depth limit. |
| Another reason in a stream's drop message, in 1 of 400 seeds | The scenario drivers' `recover` listed an event with a deferred confirmation twice, so they later stored one drop twice. The first guess, that they kept their drops across a recovery, hid that seed and left 2 of 1,000. |
| `isViewOutdated` differed in 3 of 40 seeds | The test did not wait for the background rebuild. |

Reading the code found one more: Go's `Scan` showed the writes of its own loop, while TypeScript's returns an array.

Each of these differences was then planted alone. The table counts the failing default seeds.

| Planted difference | State machines, of 40 | Public API, of 8 |
|---|---|---|
| None | 0 | 0 |
| TypeScript sorts by UTF-16 code unit | 36 | 8 |
| Half of a surrogate pair matches as a prefix | 0 | 4 |
| Go's `Scan` omits a key that its loop has deleted | 0 | 4 |
| A dropped atomic commit keeps its writes | 28 | 8 |
| The pending layer is not cleared | 40 | 8 |
| A conflict needs all keys instead of one | 6 | 0 |
| Recovery settles one event too few | 5 | 6 |
| Go ignores the base of a pending event | 4 | 0 |
| A rebuild skips the first event of a batch | 0 | 5 |
| An offer is replayed from one index later | 24 | 0 |

## Responses of proxies

The HTTP clients took every 4xx as final and most 200s as a success, so `{"status":"ok"}` was an empty last page. Now only
a node's error body refuses a request, and a success needs a node's cursor, headers or results. A marker header would be
exact, but released nodes do not send one. A gateway whose error body has a node's form and a lowercase code is therefore
still taken for a node. The WebSocket dialers already retried every failed handshake.

LiveStore pushes as soon as `isConnected` is true, which is why only a pull used to set it. Setting it in `connect` alone
would let a device push onto a replaced history, so the pusher now waits for the pull's verification itself.
