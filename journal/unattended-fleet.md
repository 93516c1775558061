# A fleet run without an operator, on fewer cores

[The last attempt](full-fleet.md#full-size-without-a-verdict) had no verdict through mistakes between its manual steps, and the next had no budget for a retry.
Figures are from one run each on a shared Intel Xeon machine with a load average of 40 to 100, unless a line says otherwise.

## Agreement
| Option | Verdict |
|---|---|
| Compute the initial placement from the node count | It copies the planner, and is wrong once a partition has moved |
| A coordinator process | One more machine that must not fail, with a protocol of its own |
| Events in a store of the cluster under test; the first proposal wins | Chosen. It survives the faults of the run, and one read gives the state of all machines |

A barrier needs to tell a lost generator from a slow one, so each publishes a status every 10 s. Silence is measured on a clock that advances at most
10 s between two events: otherwise a stall of the store during the imports would make all generators seem lost. The statuses also gave the progress line and the verdict for free.

The kill belongs to a supervisor beside each node, because a generator cannot reach the process. Each asks its own node whether it leads, and the first claim wins.

| Step, in a trial on separate machines | Before | Now |
|---|---|---|
| From the command to the preload | Manual | 4 s |
| From the last preload to time 0 | 170 s: a second process generated the preload again, and the start had a margin | 42 to 53 s. Of that, 15 s were a wait for devices that did not connect before time 0 anyway; it is now 4 s, and the dials take 24 s in place of 30 |
| From the end of the load to the last verdict | About 100 s at full size | About 35 s at 4%; nothing was changed |

## The devices of a lost node
The dials had a fixed rate, and a tenth of it under lag. A delayed dial timed out and caused another, so 14,000 devices made 39,000.

| Change | Worst window of the crews |
|---|---|
| Each tick of a loop admits four dials in order, and a waiting device's clock stands. A kill, with 2,860 of one process's devices | 6.4 s to 2.1 s |
| The small stores of three replica sets share their generators, so about five machines make the handshakes | Not measured apart. A generator has 9 to 18 nodes in place of 3 to 6 |
| Silence counts in real time less six ticks, and a loop admits 125 dials a second at least. A hung node, with the generator stopped 60% of the time | 11.2, 8.4 and 3.4 s to 7.8, 4.8 and 0.7 s |

The last row corrects the first. I had reasoned that long ticks should admit few dials, but a saturated generator of a trial lagged by 2 to 5 s. With such ticks it admits two
dials a second, and its devices' clock, at 50 ms for a tick, needs minutes for a heartbeat's timeout. Its devices recovered in 70 s, and those of the other generator in 20 s.

## A depot in store scope
On three cores of separate machines, all five depots fell behind for good, with 0.4 cores idle. Confined to one core here, a depot committed 800 to 1,100 of its 2,000 events/s.

| Change | Gain |
|---|---|
| A lean device flushes once for each read, not for each envelope | None on one core. Kept, since it only omits answers to outdated offers |
| A layer's undo records point to their slots, and it remembers the last slot. This is in the Go SDK | `BenchmarkReplayOnQueue`: 61, 72, 73 µs to 55, 62, 64 |
| A lean device lists the queued events by predicted sequence number, and writes nothing into its view. The rebase function then chains their digests in one loop | Together with the next row: 1.38 to 1.23 cores, side by side. On one core the depot now keeps up, at a p99 of 1 to 2 s |
| A loop sleeps on a timer while tasks wait. In `select`, it held one of three threads until the runtime noticed | Not measured apart |
| Delayed ACKs on busy links | None for a depot, whose uploads already cause that mode. A regional store sends 0.62 segments for each that it receives, in place of 0.94 |

[An earlier ring](sdk-and-generator-cost.md#lean-devices) had gained 3%, since it still read each event in the reducer and wrote the jobs into the view.
The list gives the checker the same digests, which a seeded test compares with a real view. It does not test the layer's rollbacks, so SDK devices keep the witness in their view.

## Branches and crews
24,500 devices took 1.38 cores in four processes, and no function had over 3%. Collections were 8% and signing a token for each dial 3%, so a fleet's heaps are now
three times as large and devices keep their token. The 5% of SDK devices take about 15%. The rest is cache misses and system calls, as [before](lean-devices.md#where-the-time-goes).
Longer ticks or fewer processes would lower only the figure of an idle machine: a saturated loop has long ticks anyway.

**40,000 devices for each core were missed again.** A fiftieth of the fleet in key scope with TLS, sharing four cores with its nodes, took 2.04, 2.10 and 2.05 cores before
these changes and 2.02, 2.01 and 1.95 after them, alternately: 15,000 devices for each core. The larger heaps apply only with `--fleet`, and the list only in store scope.

At full size in key scope, the generators used 153 cores, and their machines about 280 with the network. The median machine was busy with 1.6 cores for a depot, 1.8 for five regional stores after
the storm, and 2.1 for 24,500 other devices. Saturation is mild in that scope: two depots on one core kept up, with a lag p99 of 160 ms.

## The SDK is not slower than in 0.3.0
[A benchmark](release-0.4.0-benchmark.md) had SDK devices use 55 to 83% more CPU time than with 0.3.0, each version on its own nodes. Here both harnesses ran at the same time against one
current cluster, each on one core, which alternated. That was before topics.

| Cores of the generator | 0.3.0 | Now |
|---|---|---|
| A depot at 1,000 events/s | 0.71, 0.76, 0.77 | 0.66, 0.66, 0.73 |
| 4,300 devices of branches and crews | 0.23, 0.26, 0.23 | 0.24, 0.25, 0.23 |

The cost follows the nodes' frames. The harness of 0.3.0 took 1.06 and 1.12 cores for that depot on nodes that sent 29,100 frames a second, and 0.84 and 0.88 on nodes that sent 19,000.
On these two busy cores, the new nodes sent the fewer. That they sent more on the benchmark's six idle ones is inferred from their epochs, which have since grown for depots; it was not counted,
and neither was the cost of waking threads on ten cores.

A lean device catches up like an SDK device: 30 depot devices, half on poor links, took 10.44 s at the median with either kind, and 22.6 and 23.4 s at most.
