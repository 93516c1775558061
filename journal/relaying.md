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

## Decision
Relaying is the default, and `--steer-devices` turns steering on. A redirect works only if devices can reach every node directly, which is false behind a load balancer, and a node cannot find that out. Steering also puts all devices of a depot on one node.

## 100 node processes
On the same 10 cores, 100 nodes with 1,024 partitions were ready 3.8 s after the first start, and `small_stores.json` at 1,000 events/s passed the checker. An idle node took 31 MiB, 110 descriptors and 0.067 cores; after the load, 42 MiB and 302 descriptors. The status of all nodes took 0.23 s.

The idle cost is almost all system calls and wake-ups for the liveness pings, five a second to each of about 50 nodes that share a partition. That number of peers peaks near this size: 300 nodes hold about 10 replicas each, and so have about 20.
