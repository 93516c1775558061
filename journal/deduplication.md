# The deduplication index

The index maps every `(client_id, event_id)` to its sequence number or tombstone, exactly and for ever. The leader asks it about new events ([disk-reads.md](disk-reads.md)). Compressed events take 113 of the 130 B/event that we allow on disk, and an import adds millions of entries.

Ranges of counters are not enough: a duplicate must get its original sequence number, and with 300 interleaved writers consecutive counters rarely have consecutive sequence numbers.

| Option | Cost | Decision |
|---|---|---|
| One key for each event | Measured: 2.8 to 8.2 µs to find that an ID is new. A key insertion cost about 5 µs in the small-commit profile. Disk size not measured. | Used for tombstones, and in format 2 for IDs without a counter |
| Pages of 256 counters, updated by each commit | Not built. A block of about 650 events from 300 clients touches nearly 300 pages, so it would save little. | Rejected |
| Pages, written in bulk | Measured: 3.1 B/event on the depot and 4.0 on 1,000 small stores; 0.2 to 0.4 µs for a new ID; 7 to 12 µs for an old one | Used for `<prefix>.<decimal counter>` |

The conditions are those of [storage.md](storage.md).

Recent entries stay in memory, because the log can restore them. The head records how far the pages reach, and a store's first use after a restart replays the rest. Maintenance writes the pages at 32,768 events or after 30 s.

A watermark for each client and prefix lies above all its stored counters. It is cached, so a new event needs no disk read. Counters may arrive in any order and with gaps; one below the watermark costs a page read. `p.07` and counters of more than 19 digits are treated as IDs without a counter, so that no two IDs share an entry.

A commit with a tombstone forces a checkpoint of its group.

## IDs without a counter

With a key for each UUID, a store of 25 million events took 30,000 events/s instead of 244,000. We guessed that batched lookups with the last level's Bloom filters would close that gap. They did not: compactions of the random keys took 45% of the CPU time, and lookups 15%.

So these IDs now go to a buffered trie of hashes, written in bulk. A hit is verified in the log. Unmerged runs, as in the conflict index, were rejected unbuilt: a search would grow linearly with the store.

`BenchmarkEventIDs` saturates one store of three nodes on six cores of a busy machine. Each row is one run, with a budget of 2 GiB. CPU time covers all three nodes and the writers.

| IDs | Events | Last tenth: events/s | CPU µs per event | Whole run: CPU µs per event |
|---|---|---|---|---|
| Counter | 25 million | 201,000 | 23 | 24 |
| UUID, a key each | 10 million | 51,000 | 70 | |
| UUID, trie | 25 million | 71,000 | 58 | 43 |
| The same, once a seek after a hit no longer loaded the following blocks | 25 million | 111,000 | 47 | 39 |

Our first runs had the test cluster's budget of 256 MiB by mistake, and smaller events. At 8 million events they took 18 µs with counters, 149 with a key each and 53 with the trie. They show the trie's limit: filters get 1/32 of the budget, which holds about 30 million IDs at 2 GiB. Beyond that each ID costs one or two node reads, and the store took about 34,000 events/s.

Entries were first delta-encoded, but decoding took a quarter of the time of reading nodes. They now have a fixed 10 bytes and are searched in place.

A node of format 2 would not find these IDs. So the data has format 3, and so has a snapshot if its group has a trie.
