# What slowed the Go SDK in 0.3.0, and the generator since

All runs were on four cores of a shared Intel Xeon machine, once each, so the profiles' shares are better evidence than the totals.
"The storm" is 1,000 devices that return to four regional stores and read 88 million events. "The depot" is `depot.json` in store scope.

## The regression
A copied storage may commit a pending event under another client ID. To find those, a device with any pending event looked up the ID of
every confirmed and queued event in a hash table. 0.2.0 had compared the client ID first. Only events of an old storage can be copies, so both SDKs now
count them, and skip the lookup at 0. The TypeScript SDK had the same lookups; its gain was not measured.

| CPU seconds, with SDK devices | 0.2.0 | 0.3.0 | Fixed |
|---|---|---|---|
| Storm: `applyConfirmed` | 10.8 | 16.1 | 10.7 |
| Storm: of that, `findPending` | | 6.0 | Under 0.3 |
| Depot: `findPending` | | 2.25 | 0.39 |
| Depot: the generator, in cores | 2.09 | 2.26 | 2.17 |

## Lean devices
| Change | Before | After | Kept |
|---|---|---|---|
| A lean device hands over each block by itself. Joining an envelope's blocks made it copy records that all devices share, and hash them again for the checker | Storm: 3.54 cores; median catch-up 15.8 s | 2.54; 10.2 s | Yes |
| The witness's summary in a ring by predicted sequence number, not in the view | Depot: reducer 8.1 s of 41 | 6.7 of 40 | No: 3%, and a weaker check. Cache misses on the shared events remain |

**40,000 devices for each core were not reached.** A fiftieth of the fleet with TLS takes 2.14 cores, or 14,000 devices for each: 0.73 for the depot, 0.62
for the regional stores and 0.78 for the rest. The goal is 0.75 in all. System calls take 0.35, TLS 0.16, commits 0.15, and the readers with the SDK devices' goroutines
0.2. That is about 0.85 before any lean device has decoded, applied or checked anything, and no other function has over 5%.

## Generators of the whole fleet
[The earlier run](full-fleet.md) had these causes of failure on the generators' side.

| Cause | Change |
|---|---|
| Every machine had over a hundred peers | The stores are divided by replica set, from a recorded placement. Asking the cluster would give different divisions while replicas move. Imports go to the leader, and devices start on the node that they would remember |
| Each generator dialled with 2,048 devices at a time. That is about 1,000 handshakes for each node, or 1.3 s of its time, and a device dials a second node after 1 s (computed, not traced) | The dials are spread over a minute |
| One device that was not live aborted its generator | It causes a note |
| Nodes were at their limit of connections | With devices on their leaders, 1,024 partitions put 16,100 on a third of 96 nodes. The partitions must be a multiple of the nodes |

Giving devices only their replicas' URLs would keep the peers few during a failure too. But two nodes have no room for a third's devices, and real devices
would go elsewhere. With 12 nodes near their limit, the displaced crews had a p99 of 7 s for 10 s. A fifth of a core for each thread bounds the generator's dials, which
now matters more, because one or two machines have all devices of a failed node.

Nine single-threaded processes for 28,500 lean devices took 1.3 cores, against 0.78 for two with three threads in another run, presumably for their loops' ticks.
They now take 2.3 times the load each, and have two threads, since the handshakes of a failover stopped a single one for 0.8 s.

## A trial on separate machines
At 12% of the fleet, with up to half of the processor time stolen, two of six generators collapsed for good: 10 s of lag, 11 GiB and up to 200,000 delayed dials.

| Cause | Change |
|---|---|
| Devices took the generator's lag for silent nodes, and their handshakes kept it from catching up. The limit on dials alone allowed for a whole core | The clock of a lean device's timeouts advances at most 50 ms in a tick, and a lagging process dials at a tenth of the rate |
| A loop that was behind started a goroutine for each task, which costs most when the processors are short | Not for small stores. Their loops also tick every 3 ms, as a third of the machines' time was in the kernel |
| They had 33,800 devices, and others 25,000. I had cut each set in the order of the stores' loads, so one part got all the quiet stores | The order of a hash. The storm gets machines of its own |

These were tested together, with one core starved by 14 busy loops for 22 s. The old generator (5,700 devices) had 9,750 delayed dials, lost a third of its connections and
recovered in 20 s. The new one (8,200 devices) had 98, lost 6% and recovered in about 10 s. They have not yet run on separate machines.
