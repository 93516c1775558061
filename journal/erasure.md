# Erasing deleted stores

**Problem.** 150 s after `delete-store`, an idle cluster still had the payload in the write-ahead log of all three nodes: a segment was released only when full, and a released file was reused with its content. By reading, there were three more places. A Raft log keeps its entries while a replica is down. A busy node compacts only after large deletions. A replica that learns of the deletion from a snapshot, or has moved away, never applies it.

| Option | Result |
|---|---|
| Seal segments by age | Fixes the idle case only. Not built. |
| A key for each store, destroyed at the deletion | Erases at once, but every block would be decrypted to be served, and the key itself lies in the same files. Not built. |
| A durable marker for each deletion or replaced state, and a task that works through every place | Chosen; see `internal/storage/erasure.go`. |

**Found while writing it.** A manual compaction does not rewrite a table of the bottom level by itself. If a view kept the data while its tombstone sank there, the data would stay, so the task deletes the keys again after the views have closed. The task checks that the store is still deleted, because a merge applies deletions to a staged state. An empty replica writes no marker at its first snapshot, or each refill would rewrite the whole database. A timeout for the compactions was removed again: with many ranges, every attempt would have started over.

**Measured,** with three nodes on five shared cores, one run each:

| Case | Until no file has the payloads |
|---|---|
| Idle | 14 s |
| 5 MB/s to other stores, one node down | 17 s |
| That node, from its restart | 9 s |

**Cost.** With 500 MB stored and 2 MB/s of pushes, 30 s with 15 deletions had a p99 push latency of 11.1 and 9.7 ms, and the alternating periods without any 7.2 and 7.7 ms. The medians were 1.9 to 2.1 ms. Earlier compactions dominated the bytes written, so those say nothing. A replica that lacks the deletion after 5 to 10 s needs a snapshot, which is [incremental](rebuilds.md).

**Not covered.** A view of any group delays all erasures of its node, so a long backup or rebuild does. `db.damaged` is never changed. Store, client and event IDs can stay in Pebble's manifest as the bounds of tables. If a snapshot is aborted and the next one reuses its generation within one round, the aborted data waits for an ordinary compaction.
