# Signed positions, proven losses and cuts

## Problem

Both were shown on real processes at 0.3.0.

1. All disks were rolled back from seq 3 to seq 1 ([K11](k011-old-disks-on-a-majority.md)), and a reader presented the cursor of seq 3. It got `history_mismatch`, the status showed nothing, and seq 2 and 3 were acknowledged again. A cursor was a seq and two CRCs, so a node could not tell its cluster's from a typing error.
2. After a restore, a push with `base_seq` 3 of the lost history committed after two events that its author had never seen.

## Where the state lives

| Option | Why not |
|---|---|
| A cluster key in the metadata group, and an epoch for each partition | Two Raft groups roll back independently, so the key and the epoch may not fit the log. Every read would depend on the metadata group. |
| Tombstones with a reserved client ID, as for marks | They are permanent, so lifting a cut needs generations, and they count as a store's writes. |
| **Values in the partition's own log** | Chosen. Any prefix of the log has the key and the cuts that fit its events. |

The key is the epoch: a token needs no epoch field, and "earlier epoch", "foreign" and "garbled" are one case, an invalid signature. A rollback to before an acceptance revives the old key and its proofs, which are true, and the next acceptance draws another key. The price is that copies from before the key's creation are not detected. A leader therefore creates it at once, not at the first use: one entry for each partition, once.

A Raft reset needs no hook. Its term jumps by `ResetGap`, and the first leader that sees this starts an epoch before it serves.

## Cuts

The first design listed all stores at a reset, and had a restore write a cut for each. It needed chunked entries, and either order of cut and import was wrong after some crash. The chosen one stores a mode for the partition, and records a store's head before its first write that is not part of a restore. An absent store is then cut at 0, and a repeated restore needs no care. It costs one value and one checkpoint at each store's first push after a cut, and a map entry in its leader until the cuts are lifted.

A wrong guess: that an accepted proof could cut at the head too. The cluster may have acknowledged new events between the rollback and the proof, and nothing records where the rollback was. It cuts at 0, and in all partitions, because the same disks held them and they would otherwise stop one by one for as long as devices return.

Requiring `base_cursor` everywhere was rejected: it breaks every documented program to protect against a rare event.

## SDKs of 0.3.0

They parse exactly 23 characters, need the true seq and hash, and send `GET …/head` with no mark of their own. No token can be both signed and readable for them.

| Option | Result |
|---|---|
| Always sign | Their readers and the LiveStore provider fail. |
| A second field, or a parameter | Plain HTTP clients prove nothing unless they opt in. |
| Sign unless the headers look like such an SDK's | The first choice. A proxy that adds an `Accept`, or removes `Accept-Encoding` and replaces `User-Agent`, made every HTTP read of those SDKs fail. |
| **Sign unless the URL is one that such an SDK requests; `signed=true` always signs** | Chosen. Those URLs are a closed set, so no header matters for pages, streams and blocks. Only `…/head` has the same URL for everyone. It signs if the `User-Agent` names a tool on which no SDK runs, so an added or missing header only withholds a signature. |

`acceptsSignedCursors` can go with the support for 0.3.0. The TypeScript tests of 0.3.0 for streams, snapshots, recovery and the provider ran against the new node: 161 passed, and one failed, which hands the SDK a cursor from a plain page. After a restore, such a device gets `cursor_required` for the events before a snapshot and reads the log instead (30,101 events, 0.3 s).

The independent check ran the reader of 0.3.0, in Node.js and Chromium, and its command line through `deploy/nginx.conf`: unchanged, with an added `Accept`, and with `Accept-Encoding` and `Sec-Fetch-Mode` removed and `User-Agent` replaced. The last two failed with the first choice, and all pass now.

## Cost

One AES block signs a position, under a key that HMAC-SHA-256 derives for the store. Measured on a shared 32-core Xeon:

| | Unsigned | Signed |
|---|---|---|
| One token (`BenchmarkCursorToken`, 3 runs) | 44 to 49 ns | 77 to 91 ns |
| The key of a request or a heartbeat (`BenchmarkNewSigner`) | | 1.3 to 1.4 µs |
| A stream of 1,000,000 events to `curl`, node on 2 cores, 5 alternating runs after a warm-up | 0.82 to 0.93 s, 235 MB | 0.88 to 0.90 s, 252 MB |

Devices get the signed head in a heartbeat, only if it has changed: 33 bytes and one signature for all connections of a store. A signature in each frame would have cost bytes on every delivery, so a device's proof is a few seconds older than its cursor. Storing it costs a device one more checkpoint after a burst of events. A node looks at a proof only after a mismatch.

A term reads its partition's values before the first head. Cutting or lifting 1,024 partitions took 0.15 to 0.17 s on three local nodes, including the command's start.

## Finds of the independent check

Both need old disks on a majority, while a third node keeps the lost events. They were shown on real processes.

| Find | Cause | Fix |
|---|---|---|
| On the third node, a valid cursor got `history_mismatch`, and was reported as a proven loss. | Its replica had stopped for the conflict, but still answered reads of blocks. | It answers none until it is rebuilt. A first fix waited for the write that records the conflict, which left 2 of 24 runs with the false report. |
| `accept-data-loss` for that conflict changed no epoch and cut no number. | Only a reset or a proof did. | It treats those partitions like ones with a proof, and first empties the nodes' caches. |

If both histories have the same terms, the conflict shows only at the comparison of hashes, after up to five minutes. Until then the third node answers from its own history.

No false proof came from 52,000 signed cursors that were presented to four nodes in 130 s, during 26 kills, pauses, wiped disks, deletions and restores of the cluster's own backup.

## Checks

`TestRandomLossesAreProvenOrCut` runs the leader on real storage through crashes, rollbacks, resets, acceptances and lifts. It requires that only an unaccepted rollback yields a proof or leaves a lost number trusted. It is separate from the simulator, whose checker forbids any loss. Of its 100 seeds, these many fail with a rule removed:

| Removed rule | Seeds |
|---|---|
| A new key for each epoch | 96 |
| An epoch after a reset | 50 |
| A new epoch keeps the stricter cut | 37 |
| The first write records the cut | 18 |
| An accepted proof cuts at 0 | 8 |
