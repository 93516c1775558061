# Comparing with NATS JetStream

## The problem

The speed targets are ratios to NATS JetStream, whose reference figures came from another machine and a fixed 253-byte event. A ratio means something only with the same cores, disk and events.

## Method

`scripts/compare-nats.sh` runs `lineal-harness` (key scope) and `bench/nats` alternately. Each run starts three new servers that share six cores and one disk, on loopback without TLS. The generator has other cores. Both drivers use the same workload generator, clock, heap preparation, `/proc` readings and histograms.

NATS is nats-server 2.15.3 with nats.go 1.56.0. Each choice is the fastest of those in the reference measurements; the alternatives were not measured again.

| Part | Choice | Alternative in the reference measurements |
|---|---|---|
| Durability | File streams, three replicas, `sync_interval: always`, `Nats-Msg-Id` | The default acknowledges before fsync. |
| Live delivery | Republish, with gap repair by direct get | Ordered consumers: four to six times the p99. |
| Many stores | Subjects of three streams | A stream for each store: a third of the rate. |
| Backlog | Ordered pull consumer | Direct get: a third of the rate. Push consumers: 7 GiB. |
| Retries | After 250 ms, then one at a time for each device | |

The driver compares every delivery's payload with the generated one, and requires that an event has one position on all devices and the sequence number of its acknowledgement. At the end every device must have every event. In a build that discarded 2% of the live messages, direct get repaired 1,752 deliveries and the run passed. With the repair removed too, it failed with 29,766 violations.

The systems do different work:

- Lineal keeps each writer's order. The NATS driver overlaps a writer's requests and does not check that order.
- A Lineal device is the full SDK, with decompression, the hash chain and a reducer. A NATS device parses a header and compares bytes. So Lineal's generator saturates at fewer deliveries per core of the servers.
- The harness also reads every replica's log. The NATS driver does not.
- NATS runs without compression, over TCP. Lineal uses zstd over WebSocket.

## Runs on a busy machine

A 32-vCPU AMD EPYC virtual machine that also ran builds and tests, partly on the same cores (load average 48 to 140). The generator had only four cores. These runs show the order of the systems, the bytes and the CPU time per delivery. **Their latencies measure the machine**, as the generator's lag shows. All passed their checks.

| Run | System | p50 ms | p99 ms | Server cores | B per delivery | Longest gap ms | Generator lag p99 ms |
|---|---|---|---|---|---|---|---|
| `latency`, 10 s | Lineal | 18, 13, 20 | 69, 57, 64 | 3.5, 3.8, 3.0 | 116 | 51, 64, 27 | 9, 5, 8 |
| | NATS | 30, 924, 1,528 | 89, 6,176, 5,344 | 5.1, 3.6, 3.0 | 515 to 544 | 25, 357, 337 | 8, 1,272, 964 |
| `latency`, 8 s | Lineal | 42 | 298 | 2.9 | 115 | 53 | 78 |
| | NATS | 636 | 2,544 | 4.0 | 511 | 228 | 422 |
| `failover`, 15 s | Lineal | 16, 258, 17 | 191, 2,096, 88 | 2.8, 1.4, 2.6 | 111 to 115 | 64, 782, 46 | 41, 165, 12 |
| | NATS | 1,160, 6,880, 9,792 | 13,504, 46,336, 17,792 | 3.0, 2.0, 3.3 | 516 to 834 | 4,254, 5,084, 4,583 | 133, 692, 3,344 |
| `small-stores`, 6 s, 10,000 events/s | Lineal | 179, 126 | 660, 286 | 5.1, 5.6 | 486 | 814, 332 | 366, 73 |
| 20,000 | Lineal | 1,544 | 2,416 | 5.5 | 327 | 1,272 | 410 |
| 4,000 | NATS | 181, 25, 14 | 1,640, 151, 66 | 3.3, 4.3, 4.8 | 609 to 647 | 1,958, 218, 121 | 278, 74, 11 |
| 8,000 | NATS | 76 | 556 | 4.7 | 628 | 604 | 201 |
| `catch-up`, 12 s; all caught up in 37 s | Lineal | 3,632 | 11,456 | 1.2 | 115 | 1,094 | 1,032 |
| all caught up in 85 s | NATS | 1,768 | 21,120 | 3.7 | 508 | 239 | 940 |
