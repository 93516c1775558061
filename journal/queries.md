# Queries that cost their result

## Problem

A React board of 195,000 jobs, with three lists of 50 and counts, rendered 0.9 frames/s at 2,000 events/s, and `commit()`
took 6 s. Each hook scanned, filtered and sorted the whole view after every change. One such list of 200,000 jobs takes
300 ms on Node.js, so no throttle could help.

Timings are from a shared 32-core machine at a load of 50 to 130.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where indexes live | A projection: a second Map of the app's view that shares its values and follows it by comparing changed keys. Rebases, snapshots, recoveries and tabs only differ in which keys are compared. | Index entries in each layer, or in the storage: every path that replaces a view would have to know them, and a changed index would need a `reducerVersion`. |
| Ordered set | TypeScript: sorted chunks of up to 256 strings, with cached ranks. Keys are escaped so that the native `<` gives code point order. Go: `tidwall/btree`, which has ranks. | `google/btree` has no ranks. A comparison function in JavaScript is slow on Hermes. |
| Index keys | Tuples, encoded as strings that sort alike, so one structure serves keys and indexes | Strings only: apps would pad numbers by hand. |
| Tracking reads | Each read leaves a check that is pulled later. A scan's check searches the last 2,048 changes, or repeats the scan if that is cheaper, so it is exact. | A registry of subscriptions: React discards renders without a cleanup. |
| Slow queries | Subscriptions pause for twice their time, and the projection catches up in slices of 8 ms | A fixed interval |
| A value that `getKeys` fails on | Queries of that index throw | Omitting it, which gives a wrong count silently |

The board's own hooks read `store.getStatus()` inside `useView`, which tracking would have frozen. Reads of the store are
therefore tracked too.

## Results

| Node.js, ms | 200,000 keys | 2,000,000 keys |
|---|---|---|
| A sorted list of 50 by scan, filter and sort | 303 | 6,683 |
| The same from an index | 0.06 | 0.07 |
| Its check, if nothing has changed | 0.003 | 0.003 |
| A scan with a limit of 50; a count | 0.03; 0.01 | 0.03; 0.007 |
| Cost: the first scan without declared indexes, in one task | 484 | 10,479 |
| Cost: the open from a start view, without and with one index | 2,036; 4,068 | 25,277; 51,270 |

In Go, an insertion, a bounded scan of ten and a count take 18 µs with 100,000 keys and 22 µs with a million.

`npm run bench -w examples/dispatch-board`, on seven cores for Chromium, three nodes and the generator, without TLS. The lists
change 20 to 27 times a second. An idle board has 60 frames/s and commits in 6 ms.

| Version | Frames/s | `commit()` p50, p90, max (ms) |
|---|---|---|
| Queries alone | 57.1 | 15, 32, 2,575 |
| First rolling copy, two runs | 57.9; 56.5 | 13, 39, 2,203; 31, 82, 269 |
| Final, two runs, without the first commit | 56.5; 57.4 | 27, 69, 253; 26, 76, 2,425 |

On cores that other work shared, the final version had 43 to 59 frames/s and a median of 14 to 90 ms. The disk was always shared.

## The rolling copy, and a wrong guess

The first maxima looked like the compaction of the view log, which copied the whole view in one checkpoint. A trace of
IndexedDB's transactions later showed the checkpoint of the catch-up instead: 58 to 84 MB, for which the first commit waits
2.8 to 3.8 s. **That remains.** A commit must be stored with the view on which it was made. The maximum of 2,425 ms in the
last run is unexplained; a traced run of 70 s had no such commit.

The compaction is as large and recurs every few minutes, so the rolling copy stays. In 4,000 checkpoints of 150 changes on
200,000 keys, the largest falls from 63 MB to 0.34 MB. In concurrent runs of 140 s at a load of up to 400, the longest commit
fell from 10.6 to 3.5 s. Checkpoints are larger while a copy rolls, which may explain the higher median above.

Two versions failed. The first paced the copy by the previous checkpoints, so the one after a catch-up still copied
everything. The second restarted an abandoned copy, and the property test's takeovers never let one finish: the log grew
without bound, as it would on a phone with short sessions. An abandoned copy is now followed by a full one.

## Tests

`query-properties.test.ts` compares every read, each decision to run again and the feed with a naive model. It and
`view-log.test.ts` found all six bugs planted in the invalidation and the rolling copy. The simulation of tabs checks an index.
