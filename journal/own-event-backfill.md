# Reading a client's earlier events after a snapshot

## Problem

After a restore, a device may have the only copy of its client's events. A snapshot skipped them ([K487](k487-snapshot-hides-lost-own-events.md)). The first fix read them before the installation, which made the view depend on the archive ([K662](k662-snapshot-waits-for-archive.md)) and on up to 16 MiB of JSON ([K667](k667-snapshot-is-larger-than-log.md)). Each got a guard: a read that is abandoned, and an estimate of its size. Both followed from one constraint, that the own log could only grow at its end. That also kept [K606](k606-released-storage-lacks-own-events.md) open.

## Options

They were compared by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Revert, and only count | A reinstalled device could never push these events. |
| Discard the own log at a gap, and extend it backward | No gaps, but a device would give up copies that it has, until it has read them again. |
| A range of unread events, which may lie between the held ones | Chosen. |

## Design

A snapshot's download asks `event-count`, which needs no archive. The installation stores the events that are neither held nor discarded as `Unread`. A live device reads that range backward. It stops when the count is 0 or when it reaches the discarded events, so `recoverySize` and a full quota end it without a flag. A recovery counts the rest. A storage without the field asks `event-count` once, which fixes K606.

This removes the snapshot's list of own events, its abandoned state, the estimate and the replacement of the own log. No format version rises: releases up to 0.4.0 ignore the field.

- A page can begin inside an atomic commit, so its first run of IDs stays unread until the next page.
- A page is requested by `seq`, so the device verifies its cursor after each.
- Go inserts rows. TypeScript's rows are a queue, so an insertion rewrites them. It waits for a quarter of the own log's size, an error or the end of the term, which bounds the writes to about five times the log. An insertion that exceeds the quota is reverted ([K679](k679-backfill-discards-own-events.md)).
- A recovery took the first held event in the new log as the end of the lost ones. With a gap, that holds only once the device has reached the head (`HasGaps`).
- Nodes compress backward pages with gzip.

## Numbers

A phone with 80,000 own events, at 4 Mbit/s and a round trip of 100 ms. One run each, on a busy machine. The first two rows are from K667.

| Version | Until the view | In all |
|---|---|---|
| Read before the installation | 45 to 49 s, 17 to 19 MB | the same |
| With the estimate, which chooses the log | 2.4 s, 0.57 MB | the same |
| In the background | 1.3 s, 0.20 MB | about 23 s, 1.56 MB |

With the archive unavailable, the view took 5.3 s with the guard, and now 0.3 s.

## Costs and limits

- A device that closes as soon as it has synced has only counted its earlier events. The script of K487 does that: its 20 events are now counted, and were pushed before.
- The pages have 2.7 times the bytes of that log's blocks. Blocks have no topics and no filter.
- A device with topics has a masked cursor, and reads nothing until it follows the whole store.
- The count covers only IDs of the form `PREFIX.COUNTER`. Each held event with another ID hides one unread event.
- The TypeScript bundle grew by about 300 bytes.

## Tests

`client/ownbackfill_test.go`, the tests of the client's skipped events in `snapshots.test.ts`, and one each in `released-storage.test.ts` and `replica.test.ts`.
