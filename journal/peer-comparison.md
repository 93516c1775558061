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
- A Lineal device is the full SDK, with decompression, the hash chain and a reducer. A NATS device parses a header and compares bytes. Since commit 17baecc, the devices of a large store share the decoding of identical bytes; before it, Lineal's generator saturated first.
- The harness also reads every replica's log. The NATS driver does not.
- NATS runs without compression, over TCP. Lineal uses zstd over WebSocket.

## Results on a quiet machine

Commit e34085c on a 32-vCPU machine that ran nothing else, 6 server cores and 24 for the generator, 20 s, three alternating runs. All passed their checks. [Small stores](small-stores.md#result) has its own table.

| `lan.json`, events/s | Lineal: p99 ms | Cores | NATS: p99 ms | Cores |
|---|---|---|---|---|
| 2,000 | 9.8, 8.2, 7.8 | 1.9 | 18, 16, 18 | 4.7 |
| 3,000 | | | 22, 20, 25 | 4.8 to 4.9 |
| 5,000 | | | 50, 37, 45 | 5.3 to 5.5 |
| 30,000 | 26, 19, 23 | 3.8 to 3.9 | | |
| 50,000 | 47, 41, 43 | 4.4 to 4.6 | | |

Neither search reached a failing rate. The busy machine below had understated both systems, and NATS's latency by more than half.

## Results after further optimization

Commit e5b4ec8 on a 32-vCPU AMD EPYC virtual machine, with `scripts/compare-nats.sh`: 6 server cores, and the generator cores and durations below. The warm-up was 2 s (4 s for `catch-up`). The cores were exclusive, but builds and other benchmarks shared the machine and its disk (load average about 30), so the tails are noisy for both systems. Every run is listed. All that finished passed their checks; one NATS run of `catch-up` failed in its preload with "no response from stream".

| `latency`, 10 s, 18 cores | p50 ms | p99 ms | Server cores | B per delivery |
|---|---|---|---|---|
| Lineal | 6.4, 6.7, 7.3 | 11.4, 11.3, 596 | 2.8, 2.9, 2.7 | 121 |
| NATS | 11.9, 15.2, 17.1 | 39, 46, 48 | 4.9, 4.9, 4.6 | 515 |

Lineal's third run had one acknowledgement gap of 463 ms. I suspect the shared disk, but did not confirm it.

| Search | System | Events/s | p99 ms | Server cores | Generator cores |
|---|---|---|---|---|---|
| `rate`, 6 s | Lineal | **30,000** | 61, 72, 63 | 4.8 to 4.9 | 5.4 to 5.6 of 10 |
| | | 40,000 | 3,632, 2,416, 103 | 3.5, 4.3, 5.2 | 6.0 to 6.9 of 18 |
| | NATS | **3,000** | 69, 91, 76 | 5.3 | 6.7 to 6.9 of 10 |
| | | 3,000 | 556, 73, 55 | 3.6, 5.2, 5.2 | 7.1 to 8.7 of 18 |
| | | 4,500 | 1,048, 1,464 | 5.6 | 9.4 to 10.1 of 18 |
| `small-stores`, 6 s | Lineal | 16,000 | 205, 294, 191 | 5.4 | 5.0 to 5.2 of 10 |
| 7 s | | 30,000 | 474, 580 | 5.4 | 7.0 of 18 |
| 6 s | NATS | 6,000 | 113, 128, 57 | 5.0 to 5.1 | 3.0 to 3.2 of 10 |
| 6 s | | 8,000 | 110 | 5.3 | 3.7 of 10 |
| 7 s | | 10,000 | 179, 402 | 4.9 | 4.6 to 4.7 of 18 |

| `catch-up`, 12 s, 10 cores | Last of 200 caught up, s | Live p99 ms | CPU s per million deliveries | MB per million |
|---|---|---|---|---|
| Lineal | 1.8, 1.7, 1.7 | 23, 37, 27 | 0.80, 0.73, 0.80 | 114 |
| NATS | 44, 61 | 1,432, 1,160 | 6.4, 7.7 | 488, 496 |

| `failover`, 12 s, 10 cores | Longest gap ms | p99 ms |
|---|---|---|
| Lineal | 94, 31, 36 | 52, 23, 26 |
| NATS | 5,627, 7,315, 7,272 | 5,984, 7,648, 7,520 |

- One busy store sustains 30,000 events/s, ten times NATS's rate.
- The search for small stores found no limit for either system: Lineal was not run below 16,000 events/s, and NATS passed once, at 6,000. At a p99 of about 200 ms, Lineal carried 16,000 and NATS 10,000. [fan-out.md](fan-out.md) has a Lineal run with 82 ms at 20,000, so repeat this on an idle machine.
- These runs miss the targets for `lan.json` (10 ms on 2.4 cores) and for small stores (40,000 events/s). The live p99 during catch-up met 30 ms in two runs of three. The CPU time per million includes the live load, so it does not show the target of 0.3 s for catch-up alone.

## First results

Commit 8c89fbd on a 32-vCPU AMD EPYC virtual machine: `scripts/compare-nats.sh TARGET 12-17 18-31`, with the durations below and a warm-up of 2 s (4 s for `catch-up`). The machine was not idle. Other work shared its disk and was asked to keep to cores 0-11; the load average, this benchmark included, was 21 to 28. Every run is listed, and all passed their checks. Only `latency` has three runs, and the reference machine was faster for NATS (p99 21 ms, limits of 5,700 and 13,500 events/s), so repeat these on an idle machine.

| `latency`, 2,000 events/s, 8 s | p50 ms | p99 ms | Server cores | Peak MiB | B per delivery | Generator cores |
|---|---|---|---|---|---|---|
| Lineal | 8.4, 7.7, 7.3 | 16.6, 16.1, 15.1 | 3.8, 3.8, 3.6 | 276 to 308 | 118 | 5.4 to 5.7 |
| NATS | 15.6, 9.4, 14.9 | 34, 27, 46 | 5.0, 4.7, 4.9 | 215 to 224 | 516 | 6.4 to 6.6 |

| Search, 6 s | System | Events/s | p99 ms | Server cores | Generator cores of 14 | Generator lag p99 ms |
|---|---|---|---|---|---|---|
| `rate` | Lineal | 10,000 | 44 | 4.6 | 8.8 | 2 |
| | | **15,000** | 80, 59 | 4.3, 4.5 | 11.2, 10.5 | 8, 4 |
| | | 20,000 | 122, 179 | 4.5, 4.3 | 11.8, 10.7 | 19, 37 |
| | NATS | **3,000** | 55, 55 | 5.3, 5.2 | 7.5, 6.3 | 1, 14 |
| | | 4,000 | 390 | 5.8 | 9.4 | 3 |
| | | 4,500 | 195 | 5.8 | 9.1 | 1 |
| `small-stores` | Lineal | **8,000** | 30 | 5.0 | 4.1 | 1 |
| | | 12,000 | 125 | 5.3 | 4.9 | 1 |
| | | 20,000 | 580 | 5.7 | 5.8 | 7 |
| | NATS | **8,000** | 32, 107 | 4.8, 5.2 | 3.6, 4.1 | 1, 4 |
| | | 12,000 | 161 | 5.4 | 5.0 | 1 |

| `catch-up`, 12 s, one run | Last of 200 caught up | Live p50 / p99 ms | Server cores | CPU s per million deliveries | MB per million | Generator cores |
|---|---|---|---|---|---|---|
| Lineal | 3.0 s | 11 / 84 | 3.9 | 1.07 | 114 | 8.9 |
| NATS | 38.6 s | 426 / 716 | 5.8 | 6.0 | 488 | 8.1 |

The figures per million cover the measured interval and include the live deliveries. Lineal's catch-up filled 3 s of its 8 s, so most of that CPU time is the live load's, and the generator's mean understates its peak.

- With one busy store, Lineal has half the p99 on three quarters of the CPU, and sustains at least five times the rate. At 20,000 events/s its servers had idle cores and the generator lagged, so 15,000 is a lower bound. NATS's servers were saturated.
- **With many small stores, Lineal is no faster than NATS.** Both saturate their six cores, at the same CPU time per delivery: 127 µs against 122 and 131 at 8,000 events/s, and 90 µs for both at 12,000. No profile was taken. The likely cause is that a store with 10 events/s has nothing to batch, so each delivery is a socket write in either system.
- These runs miss the targets for `lan.json` (p99 of 10 ms on 2.4 cores), for small stores (40,000 events/s) and for the live p99 during catch-up (30 ms). They do not show 30,000 events/s for one store, or 0.3 CPU s per million in catch-up.
- `failover` ran only on the busy machine below. Lineal's longest gap was 46, 64 and 782 ms, the last while the machine starved both servers and generator. NATS's was 4.3 to 5.1 s.

## Earlier runs on a busy machine

The same machine while it also ran builds and tests, partly on the same cores (load average 48 to 140). The generator had only four cores. These runs show the order of the systems, the bytes and the CPU time per delivery. **Their latencies measure the machine**, as the generator's lag shows. All passed their checks.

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
