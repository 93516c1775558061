# Encoding a backlog once

## Problem
A stored block takes 109 B for each event of a depot, and a structured stream half of that. [So far](structured-encoding.md#blocks) each connection had a stream of its own. In a storm that took a third of the nodes' processor time, and its budget served only a few devices. The others got stored blocks, which take 29 s for 100,000 events at 3 Mbit/s.

The machine is a 32-core Xeon guest with a load average of 100 to 200. Sizes are exact. Times are single runs unless stated.

## The unit
120,000 events of a depot, in blocks of 683, with the stream restarted after some blocks:

| Blocks in a stream | 1 | 2 | 4 | 8 | 12 | **24** | 48 | 96 |
|---|---|---|---|---|---|---|---|---|
| B for each event | 76.2 | 67.8 | 61.7 | 57.6 | 55.8 | **53.2** | 50.8 | 49.1 |

Stronger zstd levels gain 0.3 B at 24 blocks, for 0.3 to 0.6 µs. The gain of a long stream is its table of authors and job IDs.

| Option | Verdict |
|---|---|
| Independent structured blocks | 76 B, so poor links are 43% slower than with a stream |
| One message of 4 MiB | 53 B, but 1.6 s of a poor link without a heartbeat, and lost on a disconnect |
| A dictionary for each store, and independent blocks | Needs a new encoding, which released SDKs lack. Not built |
| Streams that start wherever a reader does, and end at the next one | 83 cursors in 150 blocks leave streams of 2 blocks. Not built |
| **Streams between multiples of 16,384 events, sent block by block** | The existing `STREAM_START` and `STREAM_NEXT`, so the SDKs of 0.3.0 decode them. A cut inside a block is `is_partial` |

A reader whose cursor is inside a stream either gets its start again, or stored blocks up to its end, whichever is less. That wastes a quarter of a stream on average, or 200 KB. A reader that is alone gets a stream from its own cursor instead.

## Cost
Encoding takes 3.9 µs for each event: 0.7 to decompress, 2.6 for the structure and 0.5 for zstd. Sending takes 0.45 ns for each byte over loopback, or 24 ns for each event, nearly all in the kernel. So with 83 readers on a node, encoding is two thirds of the cost.

Four stores with 250 returning devices each, three nodes, no TLS, about 78 million events. Processor seconds from `perf`:

| Step | Encoding | The rest of catch-up |
|---|---|---|
| Each node encodes for its readers | 8.5 | 3.2 |
| One replica encodes each aligned stream, and the others fetch it | 5.7, 5.6 | 3.1, 3.0 |
| A long backlog starts with stored blocks; a crowd needs 1,000 events for a stream | 4.4 | 3.3 |
| **A reader in a crowd starts a stream at its cursor only when it connects** | 3.6, 3.7 | 3.0, 2.7 |
| Release 0.3.0, alternating with that row | 17.5, 12.6 | 6.8, 7.3 |

That is 11.8 and 12.3 million events/s for each core, against 3.2 and 3.9. It omits the reads of `Progress`. The bytes fell from 8.2 to 4.4 GB, and the catch-up's p99 from 33 to 23 s.

`lineal-harness download` with 1,000 readers at 20 Mbit/s, on four stores of one node with one core, counts the whole process: 14.1, 14.2 and 18.5 million events/s, against 12.1, 12.2 and 14.1. The gain is small there, because the release's lane was busy and it sent stored blocks, 12.0 GB instead of 5.7.

Wrong guesses:
- **A faster encoder.** Predicting the next JSON key and an author's next value saved a scan and two hashes for each field, and gained nothing: 2.3 to 2.4 µs against 2.1 to 2.6. The time is in mispredicted branches and in cache misses on the value table. Reverted.
- **The first readers of a storm look like lone ones.** Each started a stream at its own cursor, which was 45% of all encoding.
- **Short streams at the head.** Each device that finished left one of 100 to 400 events, and the later devices passed through 60 of them.
- **A timeout of 10 s for the owner.** On saturated cores, 104 of 112 fetches timed out, and the nodes encoded 2.7 million events instead of 1.0. A node now waits while the owner answers, and a cycle of waits is declined.
- **3 ns for each byte sent.** That charge was six times the cost, and slowed a storm on nodes at their assured share.

Redirecting long backlogs to the leader would also encode once. It costs a poor link three round trips, does not work behind a load balancer, and puts a single store's storm on one node. Not built.

## Poor links
The median time to the head in seconds, for devices with the Go SDK of 0.3.0, in three alternating runs. Links have 3 Mbit/s and 200 ms, without stalls. These runs precede the longer wait for the owner and the last row of the table above.

| Backlog | 0.3.0 | Shared streams |
|---|---|---|
| 2,000 events, alone | 1.07, 1.05, 1.09 | 1.09, 1.10, 1.09 |
| 10,000, alone | 2.17, 2.14, 2.17 | 2.23, 2.30, 2.20 |
| 10,000, alone, while the store adds 2,000 a second | 4.78, 4.78, 4.72 | 5.28, 5.16, 4.78 |
| 70,000, alone | 11.1, 11.1, 10.8 | 10.4, 10.4, 10.6 |
| 70,000, alone, at 20 Mbit/s | 2.30, 1.79, 1.60 | 2.05, 2.02, 2.27 |
| 70,000, 90 devices: median | 15.3, 15.2, 15.4 | 12.2, 11.2, 11.4 |
| The slowest of them | 19.5, 19.6, 19.4 | 13.1, 11.4, 11.7 |
| Their bytes, in MB | 529 | 355 |

A lone device waits for its first stream's encoding, up to 90 ms. One that chases a busy head starts a new stream each time it arrives there, which costs it up to 10%. Keeping its encoder would remove that, and bring back state for each connection.
