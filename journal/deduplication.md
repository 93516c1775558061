# The deduplication index

The index maps every `(client_id, event_id)` to its sequence number or tombstone, exactly and for ever. The leader asks it about every new event on its loop. Compressed events take 113 of the 130 B/event that we allow on disk, and an import adds millions of entries.

Ranges of counters are not enough: a duplicate must get its original sequence number, and with 300 interleaved writers consecutive counters rarely have consecutive sequence numbers.

| Option | Cost | Decision |
|---|---|---|
| One key for each event | Measured: 2.8 to 8.2 µs to find that an ID is new. A key insertion cost about 5 µs in the small-commit profile. Disk size not measured. | Used for tombstones and for IDs without a counter |
| Pages of 256 counters, updated by each commit | Not built. A block of about 650 events from 300 clients touches nearly 300 pages, so it would save little. | Rejected |
| Pages, written in bulk | Measured: 3.1 B/event on the depot and 4.0 on 1,000 small stores; 0.2 to 0.4 µs for a new ID; 7 to 12 µs for an old one | Used for `<prefix>.<decimal counter>` |

The conditions are those of [storage.md](storage.md).

Recent entries stay in memory, because the log can restore them. The head records how far the pages reach, and a store's first use after a restart replays the rest. Maintenance writes the pages at 32,768 events or after 30 s.

A watermark for each client and prefix lies above all its stored counters. It is cached, so a new event needs no disk read. Counters may arrive in any order and with gaps; one below the watermark costs a page read. `p.07` and counters of more than 19 digits are treated as IDs without a counter, so that no two IDs share an entry.

A commit with a tombstone or an ID without a counter forces a checkpoint of its group. An application that uses only such IDs therefore loses the gain of checkpoints as well.
