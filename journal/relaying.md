# Relaying against steering

## Problem
Any node accepts any device. In a large cluster a store's few devices then sit on as many nodes, and each event goes from the leader to every one of them. Steering redirects an SDK device to one replica of its store, the same from every node (the highest hash of store and node). A store then has one subscription, on a link that carries Raft traffic anyway.

The leader would be a better target, with no relaying at all. But only replicas know it, and it moves more often than they do.

## Measurements
32 node processes with `GOMAXPROCS=2` and the generator on 10 cores of a busy, shared machine; `small_stores.json` in key scope (1,000 stores of 5 devices); alternating runs, all of which passed the checker.

At 1,500 events/s the cores were saturated, and the runs show no difference:

| | Server cores | p50, ms | p99, ms |
|---|---|---|---|
| Relaying | 7.87, 7.87, 7.38 | 51, 37, 55 | 350, 179, 223 |
| Steering | 7.66, 7.49, 7.66 | 30, 59, 44 | 161, 382, 233 |

I had expected CPU to show the gain. It cannot on saturated cores: batches grow until the work fits.

At 400 events/s, over a window of 5 s. Socket writes and bytes do not depend on the machine's other load. The idle cluster made 5,235 writes and sent 217 KB a second, on 2.5 cores; the columns for each event exclude that.

| | Writes to peers for each event | Bytes for each event | Server cores | p99, ms |
|---|---|---|---|---|
| Relaying | 14.1, 14.3, 14.0 | 3,800, 3,770, 3,760 | 6.39, 5.77, 6.39 | 37, 40, 49 |
| Steering | 9.3, 9.5, 9.7 | 1,840, 1,850, 1,850 | 5.90, 5.86, 5.90 | 55, 42, 49 |

Steering saves a third of the writes and half of the bytes between nodes. Its gain in CPU is within the spread of the runs, and it gains no latency on loopback. These loads put at most one event into most messages.

On 32 separate two-core machines (`scale_out.json`, key scope, 123,600 devices, 11,600 events/s; one run each, both passed the checker; latencies only from the generators that were not saturated):

| | Server cores | Crews' excess p50, ms | p99, ms |
|---|---|---|---|
| Relaying | 19.3 | 122 | 570 |
| Steering | 19.0 | 46 | 315 |

## Decision
Steering is the default where it can work: if the node has an explicit `--advertise-url` and the cluster has more nodes than replicas. A redirect needs devices to reach every node directly, which is false behind a plain load balancer, and a node cannot find that out by itself. In a small cluster every node holds every store, so steering would only put all devices of a depot on one node. `--steer-devices` and `--no-steer-devices` override the first condition.

## One replica or all three
The first version sent all devices of a store to one replica. On separate machines that failed twice ([the storm](storm-on-separate-machines.md)): a depot's 66 MB/s went through one link, whose round trip rose from 3 to 26 ms, and one node of four got three times the returning devices of another. A device now stays on any replica that it reaches, and is otherwise sent to a random one. A crew then has up to three subscriptions instead of one. I did not measure that cost by itself; the table above, where relaying to every node cost 2% more processor time, bounds it.

Keeping small stores on one replica would need a second redirect for large ones, because the first node does not know a store's size. That adds three round trips to every reconnect of a depot's device, so I did not build it.

## 100 node processes
On the same 10 cores, 100 nodes with 1,024 partitions were ready 4.5 s after the first start, and `small_stores.json` at 300 events/s passed the checker. So did 1,000 events/s, on an earlier commit without the metadata group's controller. Both runs saturated the cores, so their latencies say nothing. An idle node took 33 MiB, 116 descriptors and 0.08 cores; after the load, 41 MiB and 303 descriptors. The status of all nodes took 0.14 s.

The idle cost is almost all system calls and wake-ups for the liveness pings, five a second to each of about 50 nodes that share a partition. That number of peers peaks near this size: 300 nodes hold about 10 replicas each, and so have about 20.
