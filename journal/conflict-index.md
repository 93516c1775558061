# Conflicts for any base

The leader knew only the conflict keys that it had proposed itself, and at most 65,536. Every keyed event with an older base conflicted: after a leader change, an idle minute, an import or hours offline. A claim during a first sync waited for the whole download.

All figures are single runs on a shared machine. `BenchmarkConflictLookups` uses a depot of 5 million events and a base of 0.

| Option | Live writes | Disk | Returning devices | Decision |
|---|---|---|---|---|
| One Pebble key for each conflict key | Not built. A key costs about 5 µs on each of three replicas, of about 120 µs for an event at the highest rate. | Not measured | One read for each key | Rejected. It keeps only the last writer, so it cannot exclude a chain's own events, and old data needs a scan anyway. |
| Scan the log, and cache filters | Nothing | Nothing | 3.1 s for each depot after each leader change or restart, which is when devices return together | Kept only for the part of a log that has no index |
| The last writer in each span of 4 MiB, in 64 shards | 0.2 µs for each event and replica | 1.1 B/event; 7 B if each event has a key of its own | 1.2 ms for one key, 16 ms for a batch of 1,000 | Chosen |

The index is derived, so imports and data of format 2 need no migration: maintenance indexes them at 0.8 µs per event. A store below 4 MiB has no index, and a lookup reads only events that the device must download anyway. We did not run the storm of 50,000 devices; a store's waiting queries share one pass, so its cost is bounded by the figures above for each batch.

If a query excludes a key's last writer, that span is read from the log. This is how a chain continues past its own events.

**Wrong guess.** We first read each span back from Pebble, expecting the cost of decompression. In a saturated store that took 10% of all CPU time, 85% of it in seeks among deleted segments. Collecting the keys while a block is sealed takes 2.4%. (The first run had a 256 MiB budget and the second 2 GiB, so part of the difference is the cache.)

**The horizon can move during a lookup.** A lookup therefore reads up to the next horizon, and the leader keeps a generation of keys until that lookup has ended. Only the memory limit overrides this. The event then gets another lookup, and counts as a conflict after four.

**End to end,** with the Go SDK and 5 million events with distinct keys that the released version had imported: a claim at the start of a first sync committed after 10 to 16 ms (three runs), or 1.5 s before the store was indexed. With a real conflict at seq 1,000 it took 23 ms. The released server needed the whole download, 2.8 s over loopback.

A device gets one plain rejection up to its conflict, and then an offer. Repeating the rejection could starve a device whose key is written once in each of its lags.
