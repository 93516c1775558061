# No disk read on the loop

The sequencer read heads and event IDs from Pebble on the loop. One read delayed by 2 s cost a node all its leaderships.

| Option | Decision |
|---|---|
| Try storage's memory from the loop, and start a task on a miss | Rejected unbuilt. The loop would share locks with the disk lanes, and the simulator could not reproduce a miss. |
| The sequencer keeps a limit for each ID prefix, and holds an input until a lookup has answered | Chosen. The next counter needs no read and no lock. |

A lookup can be stale when it returns, so the sequencer records which of its IDs were confirmed meanwhile. Without that rule the simulator commits an event twice (`trust_stale_lookup`).

**Moving the reads was not enough.** Four others still made every store wait, through the single apply lane:

| Read | Change |
|---|---|
| A lookup held its store's mutex, for which Apply waits | It reads unlocked, and discards the result if the store left the memory meanwhile. |
| Maintenance loaded stores and index pages under the state mutex | It reads them first. |
| A follower loaded a cold store within Apply | Apply defers that group to one of four load lanes. A store stays in memory for 2 min after a write, so that a leader rarely needs this. |
| A checkpoint's digest read all heads of its partition | It runs on a load lane, in a view. |

Replacing a replica also waited for running reads; see [K26](k026-replacement-waits-for-reads.md).

**Cost.** Three alternating runs of 12 s in key scope, on four server cores of a busy machine. Latency was dominated by that machine's noise.

| Load | Cores before | After | p99 before, ms | After |
|---|---|---|---|---|
| `lan.json`, 2,000 events/s | 1.82, 1.78, 1.83 | 1.87, 1.76, 1.77 | 15, 13, 11 | 16, 11, 19 |
| `lan.json`, 25,000 | 3.11, 2.90, 3.14 | 2.63, 3.04, 2.88 | 37, 23, 61 | 125, 32, 36 |
| `small_stores.json`, 10,000 | 3.55, 3.40, 3.50 | 3.41, 3.38, 3.43 | 62, 69, 90 | 58, 43, 46 |
| `small_stores.json`, 8,000 | 3.14, 3.36, 3.23 | 3.23, 3.39, 3.00 | 23, 83, 65 | 30, 78, 221 |
