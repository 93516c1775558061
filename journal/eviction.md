# Eviction

## Problem

Nothing left the disks, so one depot needed 2.4 TB a year on a single one, and a rebuild copied all of it. With the [archive](archive.md), every byte has a second copy. Eviction makes that the only one, so it must never delete what the archive lacks, and the main job must not come to depend on a bucket.

## Design

A replica replaces a sealed block with its **header**, about 60 bytes. The log keeps all cursors and block boundaries. So snapshots, inventories and the scrubber need no archive, and a block that returns is checked against the replica's own hashes. One key for each store says where the headers end, and which archive has them. The largest stores lose their oldest blocks first.

### Why the replicas need no agreement

The first plan was a replicated command: the leader reads a range back and proposes a new first local cursor. Instead, each replica reads the block back itself. An agreement would say that all replicas believe one reading. It cannot bind the archive, whose writer may be a deposed leader or another cluster. What makes a deletion safe is that no writer removes the events afterwards:

| Threat | Why the events stay | Test |
|---|---|---|
| An upload is incomplete or damaged | The replica reads the bytes through a committed manifest, without a cache, and compares the hash chain with its own. | `TestSimulation` |
| A repack replaces the verified pack | It reads its new packs back before it commits them. That was missing, and an agreement would not have covered it. | `TestRepackKeepsItsSourcesIfItsResultIsDamaged` |
| A deposed leader purges a store that was deleted and then revived with the same events | A revival starts an epoch. A replica evicts only under a manifest of its own epoch, which has fenced the earlier writers. The first version lacked this check. | `TestRevivedStoreStaysLocalWhileADeposedLeaderCanPurgeIt` |
| The current leader purges the store | It does so only after a committed deletion, which this replica applies too. | `TestCrashAtEveryRequestOfAnEviction` |
| A loss or a takeover starts a new timeline | The old one stays, and a read takes whichever has its cursors. | `TestSimulation` |
| A snapshot mixes two replicas' blocks and indexes | The sender lets the receiver keep blocks only if the evicted ones stay a prefix that the sender's indexes cover. No eviction commits during an installation. | `TestReplicasThatEvictIndependentlyGiveTheSameAnswers` |
| The node gets another archive | Its start fails if the URL has changed and the ID differs. With the same URL it starts, and the partition's uploads stop. | `TestNodeWithEvictedEventsRefusesAnotherArchive` |

Two cases remain, with or without an agreement. A cluster that has been taken over loses the evicted events of a store that its successor deletes. And a loss that undoes a deletion after its purge leaves headers without blocks. Both need an operator's deletion, and reads then fail with the cause. [A later design](purge-conditions.md) covers them.

The price is three reads of each byte instead of one. In return there is no new command, and nodes may have different sizes.

### Indexes

| Option | Why not |
|---|---|
| Keep them whole | 2.5 B for each event in the pages, and up to 7 B in the conflict spans, beside 110 B of events |
| Upload old pages and spans as extents | They need their own merges and purge, and each replica has other ones. A push with an old base, such as "create if absent", would need the archive. |
| Drop them, and scan the cold log | A retry or an old base would read terabytes. |
| **Keep what a new event needs, and use the cold log as the rest** | Chosen |

- **Pages** keep runs of consecutive counters within 16,384 events. Whether an ID exists is still local and exact. Only a retry reads the run's events to find the number.
- **Conflict spans** are merged, which leaves the last event of each key. A query that excludes that event would need the log. It then counts an evicted event as a conflict, which costs that device one replay. HTTP pushes exclude nothing.
- **The trie** stays, at 10 B for each ID without a counter. With a smaller filter, its false positives would make new events need the archive.

The first version evicted only what maintenance had indexed. That kept the last 4 MiB of every store, and up to 32,768 events. An audit with a limit of 1 KiB passed without evicting a byte, which only the new metric showed. An eviction now writes both indexes first.

### Cold reads

A store has one lookup at a time, and a failure was the whole batch's. So one old retry would have stalled, and then failed, every push of its store with a new ID prefix. A leader's lookup now reads only memory. A query that needs more gets an error of its own and starts a load, and the node that has the request repeats it for up to 3 s.

Peers answer a read with headers, and the node that needs the events reads the archive, so no call between nodes waits for it. That node releases its memory for reads first. The cold reader has its own 16 requests and caches. Unused prefetches take at most half of the cache; without that bound, many readers would displace each other's and request them again.

Outcome queries and backups still read the archive on the replica, and at most 8 of those wait at a time. Batched reads did too, until a test showed that 16 cold ones refused a warm one of the same token; they now poll the cache outside their lane. A read by time began its binary search in the middle of the log, which is cold, and now doubles its distance from the head. The same test found K466 to K468.

## Measurements

`scripts/bench-eviction.py`: three nodes with a budget of 1 GiB and a limit of 96 MiB import 4 million events in ten steps, which are about 1.1 GiB of records and 435 MiB in the archive. The bucket has 30 ms of delay. The machine had a load of 80 to 220, so the times vary widely.

| | No limit | One store, three runs | 400 stores |
|---|---|---|---|
| Disk from step 2 on, MiB | 185, rising to 586 | 142 to 248 | 131 to 174 |
| Disk when idle | 469 to 473 | 44 to 50 | 23 to 26 |
| Peak memory of a node | 945 | 935 to 1,051 | 928 |
| Bytes written for each archived byte | 6.5 to 6.6 | 5.5 to 6.0 | 5.6 to 5.8 |
| Written by an emptied node, MiB | Not waited for | 63 to 79 | 22 |

The runs with one store preceded the early writing of indexes. Without that, 400 stores kept up to 192 MiB of history, and wrote 7.0 to 7.9 bytes for each archived one. With it they kept 9 to 91 MiB, because a store loses whole blocks and its share was smaller than one.

Live pushes write more, and I first measured them wrongly. `lan.json` with 20 devices and a limit of 64 MiB gave 14 bytes for each archived one at 15,000 events/s, and 18 at 10,000, by the nodes' `write_bytes`. Linux adds a whole folio of the page cache to that counter for each write that dirties it: 241 KB for a synced write of 8 KB into the log's zeroed segment, of which the device receives 12 KB. On a block device of their own, the nodes wrote **8.4** (one run of 200 s at 10,000 events/s):

| For each node | MiB | For each archived byte |
|---|---|---|
| The LSM tree's files | 304 | 1.8 |
| The last partial page of 46,000 syncs, by calculation | 180 | 1.0 |
| The rest: the write-ahead log's records, and the file system's metadata | 960 | 5.6 |

An event takes 99 bytes in the archive and about 380 uncompressed, and the log compresses only syncs of 16 KiB or more. So it alone costs about 4, and 6 in all would need it to be compressed across syncs, which makes a torn or damaged record affect its successors. The history grew to 16 times the limit in the first run, while the nodes' memory stayed between 300 and 700 MiB.

The memory rises to the budget in both cases, as the caches fill, and falls to 270 to 510 MiB when idle. A longer run has not shown that it stays there.

A cold export of 200,000 events had 0.31 to 0.95 of a warm one's speed, with a median of 0.68 in nine pairs. A push with an old ID was answered in 82 and 121 ms. With a hanging bucket and 64 cold requests, pushes to the same store had medians of 1.7 and 4.8 ms, against 1.6 and 4.4, and warm reads 1.3 and 1.5 ms, against 1.2 and 3.1. All cold requests got 503 within 10.1 s.

## Checks

The archive's simulation evicts in half of its seeds, with power losses, revivals and takeovers, and reads every evicted block after each step. Other tests cut the power in each request, and after each write, of an eviction. The cluster's simulator evicts in a third of its seeds, and fails lookups that need the archive. Of nine planted bugs, the tests caught six at first, and two more after additions. The last, evicting a store that the manifest calls deleted, is covered by the check of the epoch.

On real processes, `audit -faults archive -node-flags '--archive-interval=1s --local-history-size=1KiB'` found no violation in 150 s, in which a node evicted over 22 MB. `scripts/bench-archive.sh on PORT workloads/chaos.json --conflict-scope keys --server-flag=--local-history-size=2MiB --server-flag=--archive-interval=1s` passed its checker twice.

## Open

| Gap | Plan |
|---|---|
| A store's open block stays, so many tiny stores still fill a disk | Seal the tail of an idle store through the log, so that all replicas keep the same boundaries. |
| Compactions still rewrite local blocks. The bytes written are not measured at 20 GB. | Keep sealed blocks in files outside the LSM tree. Pebble's value separation would need a new proof of erasure. |
| A run's index is read whole. Above about 800 GB in a partition, with a budget of 8 GiB, it no longer fits its cache. | Pages of extents, with a first level in the manifest |
| The merge of damaged replicas fetches the whole history of a store that it cannot copy | Append headers, and take the indexes from a replica that has them. |
| No test covers snapshots of views over evicted events. | |
| The cost of eviction to live p99 is not measured, nor that of the read-back after a repack. No alert covers a failing eviction. | `scripts/bench-archive.sh` on a quiet machine |
| Blocks that cold reads assemble are not in the memory account | Reserve again after the load. |

[A takeover](takeover-from-summaries.md) starts from the same headers and indexes.
