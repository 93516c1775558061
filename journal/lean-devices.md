# Lean devices

A fiftieth of the fleet (30,000 devices, "the slice") cost the generator 3 cores and 5.8 GiB, more than its nodes. A prototype without link
emulation, reconnects, conflicts, readers or TLS took 0.4 cores. The goal was 0.75, or 40,000 devices for each core.

**That was missed: the slice takes 1.7 to 1.8 cores, which is 17,000 devices for each core and 1.7 times cheaper.** Memory fell to 1.7 GiB.

All runs were on a shared 32-vCPU Intel Xeon machine with a load average of 30 to 110, and others used the same cores. So I compared CPU time
and counts, not latency. A generator that waits for a core makes the nodes' batches larger, which lowers both sides' CPU time in that run.

## The design
The plan was a second, minimal implementation of the protocol, with real SDK devices for the writers that can conflict. But every writer of
`fleet.json` draws conditional events (15%), and in store scope every event conflicts. That leaves no lean device, unless a few devices
take over those events, which is another workload.

So a lean device runs the SDK's state machines (`syncstate`, `failover`, `freshness`), and replaces only package `client`. The link's poller became the event loop that calls it.
Outages, stalls and back-pressure therefore have one implementation for both kinds. The handshakes use a short-lived goroutine, after which `crypto/tls` reads from a
buffer and gets a timeout when that is empty. Both WebSocket libraries in `go.mod` need a blocked goroutine, so the framing is written out and tested against one of them.

The SDK asks for a snapshot whenever its backlog has 10,000 events, on a second connection, even if nobody publishes any. In a storm that doubles the TLS
handshakes, so lean devices send the same request.

## Both kinds, alternately
`scripts/compare-generators.sh`, in the order of the runs. A star marks a run whose generator lacked cores: its median excess was three times the others'.

| Load | Devices | Generator cores | Its MiB | Nodes, µs/event | Writes/event | Sent bytes/event | Connections |
|---|---|---|---|---|---|---|---|
| Slice, keys, 20 s | SDK | 3.02, 3.10, 2.27* | 5,800 | 487, 489, 417* | 14.6, 14.8, 12.6* | 11,973, 11,972, 11,915 | 30,123 to 30,124 |
| | Lean | 1.78, 1.75, 1.69 | 1,720 | 488, 480, 482 | 14.8, 14.8, 14.3 | 12,028, 12,033, 11,968 | 30,123 |
| Slice, keys, TLS, 15 s | SDK | 2.72*, 3.19, 3.35 | 5,500 | 379*, 527, 501 | 10.8*, 14.5, 14.0 | 12,521, 12,011, 11,989 | 30,097 to 30,099 |
| | Lean | 1.99, 1.99, 2.04 | 2,090 | 533, 558, 559 | 14.5, 14.5, 14.7 | 12,005, 12,009, 12,003 | 30,099 |
| Storm of 500 devices, keys, TLS, 35 s | SDK | 1.59, 1.56, 1.42 | 1,940 to 2,220 | 3,803, 2,956, 3,595 | 72, 49, 66 | 377,800 to 378,800 | 888 |
| | Lean | 1.37, 1.43, 1.46 | 1,790 to 2,120 | 3,820, 3,820, 4,051 | 70, 67, 77 | 377,600 to 378,300 | 888 to 889 |
| Depot at 1,000 events/s, store scope, 15 s | SDK | 1.34, 1.33, 1.40 | 666 | 795, 805, 813 | 27.8, 28.0, 27.9 | 21,728 to 21,808 | 302 to 303 |
| | Lean | 0.91, 0.99, 0.97 | 478 | 756, 818, 782 | 27.9, 28.1, 27.8 | 21,701 to 21,814 | 303 |

- The first pair of rows precedes the hand-over described below.
- With TLS the nodes took 6 to 12% more CPU time in the two pairs without a star, for about the same writes and bytes. I have not separated that from the machine's noise.
- The storm is `storm.json` at scale 0.01 without its depot, and starts at 10 s. Both kinds had 501 to 512 catch-ups with 4.07 to 4.16 GB. Its writes follow the nodes' adaptive
  interval, which varied with the machine's load, and the nodes' CPU time follows the writes.
- **A storm is hardly cheaper.** Its cost is the SDK's work for each record, and the decoding of transcoded streams, which differ for each connection.

## Where the time goes
`perf` on the slice with one thread for each process, at 1.58 cores and 57,000 envelopes a second:

| Part | Share |
|---|---|
| Kernel; a third of it sends the ACK inside `recvmsg` | 23% |
| `link` | 13% |
| `syncstate`, `failover`, `freshness`, `decoding` | 14% |
| `runner`, `app`, `history`, `report`: checks and statistics | 11% |
| `lean` | 4% |
| Go's runtime, copies, hashing, clock readings and the rest | 35% |

No function has over 2.8%. I had expected the state machines to cost 2 µs for a frame. A regional device's frame takes about 14 µs in all, 5 of them in the kernel.

Some costs are independent of the kind of device. From profiles: the kernel 0.36 cores, the readers and the SDK devices that they read through 0.17, creating and recording
events 0.08, the latency samples 0.08, and the loops' ticks 0.06. That is 0.75 already, so 40,000 devices for each core would need free devices on this machine.

| Change | Result | Kept |
|---|---|---|
| A blocking `select` in place of `time.Sleep` between ticks, fewer clock readings, the link's delay cached for each second | 1.35 to 1.29 cores, at the same time on the same saturated cores; not measured apart | Yes |
| One decoding cache for all small stores | Part of the previous row. In the profile, its tables and the interning took about half of the decoding's time | No |
| A tick of 4 ms | 1.75 to 1.63, in one run each | No; it adds latency |
| `GOMAXPROCS=1` on two cores | 1.58, with a lag p99 of 10 ms instead of 1.4 | Only as before, with `--generator-index` |
| Prefetching the next device's 15 objects, switched every 200 ms within one run | A frame costs 17% less in regional stores, 9% in crews and the same in the depot | No; it needs assembly and private fields of the SDK |
| A loop that is over 3 ms behind, and a device that receives blocks, hand work to goroutines | Before, one loop held up a storm: median catch-ups of 16, 15 and 22 s against the SDK's 16, 7 and 14. After: 8, 8 and 5 against 7, 11 and 8 | Yes |

My first test of prefetching ran three variants on the same cores and showed 2%. Saturated cores batch the work, so all three looked a quarter cheaper than alone.

Not built: a device without pending events could skip the state machines, and take a frame when the socket is read, with its arrival time as a timestamp. From the profile I estimate 1.25 cores.
It would be a second implementation of receiving, and equal load would no longer follow from equal code. A network tunnel adds about 20 µs to each frame either way.

## Planted bugs
`runner/lean_test.go` puts a proxy between lean devices and a node. For one device of a store, it skips, repeats, reorders or changes an event and computes new prefix hashes, or
confirms a push that it never forwards. The device accepts all five, and the checker names that device each time. A build with `skip_event_at_live_switch` fails with lean devices too.
