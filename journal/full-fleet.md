# The fleet at full size

All machines are virtual with four cores, and their links are tunnels that use those cores. Each figure is from one run.
[The scheduler](scheduler.md) has the slice that came first, and [an earlier entry](storm-on-separate-machines.md) the first release's runs.

## The wrong guess
Three machines carried a sixteenth of the fleet with 0.8 idle cores each, and 1.5 times that at a p99 of 1 s. I concluded that 48 would carry the fleet.

| For each machine | Slice | 48 machines |
|---|---|---|
| Peers of its tunnel | 8 | About 140 |
| Writes to devices a second | 50,000 | 17,000 to 19,000 |
| Queueing delay to peers | 2 to 14 ms | 39 ms on the idlest machine, 100 to 500 on the busiest third |
| The tunnel's process | 0.75 cores | 0.7 |
| Idle cores | 0.6 to 1.3 | 0.08 to 1.2 |

The tunnel takes 0.7 cores in both, so a write costs it about 2.6 times as much. I assume that it sends the packets for one peer together, and has
none to join with many peers; I did not measure that. A slice also has no slow machines, and equal shares of the depots, where 48 machines held 0 to 7 replicas of them each.
**A slice predicts the fleet only if its generators are as many as the fleet's, or at least dozens.**

The arithmetic for 48 machines: crews take 79,500 × 7 / 48 = 11,600 writes a second and heartbeats 2,300, whatever the interval. At 200 ms,
branches add about 2,400 and the 75,000 devices of depots and regional stores 7,800. That is 24,000 where the tunnel queued at 18,000. The 100 ms target needs an
interval of at most 50 ms, and so 43,000.

## First run on 192 cores: a collapse
At 036bde9, two thirds of the devices were not live after 80 s, and the generators dialled 150,000 times a second.

| Amplifier | Evidence | Change |
|---|---|---|
| Imports made partitions hot, and moved their replicas | Machines had 12,000 to 33,900 connections, the limit. I had just lowered the balancer's tolerance from 1.5 to 1.3 | It is 1.5 again, and a replica moves only after five minutes of load |
| After one failed redirect, a device stayed on any node | A node had 10,664 feeds instead of 5,900, and machines made up to 11,000 peer writes a second | A busy node repeats the redirect for nine in ten |
| Devices took delay for dead links | A margin of 250 ms, against commits of 0.3 to 2 s | Heartbeats announce a margin of eight intervals |
| The gate admitted 2,000 connections a second for each node | | Its rate falls with the cube of the interval beyond 80 ms |
| Each peer's message caused an iteration | 5,570 a second at an interval of 177 ms | An overloaded node spaces all iterations |
| Slow links counted as cut | 18,000 changes of detours, and 514 failed relay links on one node, each resetting its subscriptions | Timeouts between nodes grow while many links are slow |

The generators also connect only after all preloads now. These changes were run together, so none has a figure of its own.

## Second run on 192 cores: overload without collapse
At 358632f, 90% of the devices stayed live, with 52 changes of detours and 1,800 peer writes a second. But the crews' p99 stayed at 9 to 10 s,
and one generator had 323,000 pending events after 180 s, so I stopped the run. A lightly loaded node's profile: flushes 20% (sends 11%), the loop 13%,
disk tasks 7%, Go's scheduler 7%, garbage collection 7%, catch-up 6% (transcoding 5%), new connections 6%, peers 5%.
The nodes were 1.4 of a machine's 3.5 busy cores, so halving them would not remove the tunnel's queue.

## 384 cores
The same commit, one node on each of 96 machines, 114 generators. The kill hit the first depot's leader. The power loss hit a machine chosen beforehand,
not the most connected. An earlier start failed because two nodes found their port still in use, and a new cluster waits for all its nodes.

| For each machine, mean | Before the storm | In it, at 220 s | At 580 s |
|---|---|---|---|
| The node's cores; idle cores | 1.0; 1.5 | 1.25; 1.06 | 1.14; 1.2 |
| Writes a second | 16,500 | 14,100 | 20,800 |
| Interval; on the worst node | 13 ms; 53 | 50; 116 | 34; 111 |
| Commit latency; on the worst node | 18 ms; 92 | 126; 426 | 68; 504 |
| Crews' excess p99 on the median generator | 159 ms | | 652 |

103 generators passed with 22 billion checks. One machine was lost. Ten with a depot had no report 150 s after the load: each also ran 13,000 other
devices, and those that I examined had lost 0.3 to 0.5 cores to their host and lagged by up to 17 s. Some depots that passed lagged too, which is their p99 of 132 s.

Open:
- A depot's generator needs a machine of its own.
- The storm's median was 55 s, but its p99 306 s. Single nodes still had 400 readers at 420 s.
- Poor-link writers had a p99 of 14 to 15 s in crews and branches, against 1.7 s in `storm.json`. Some nodes were at their limit of 16,928 connections throughout,
  so a returning device may need several attempts. That is a guess.
- One node's profile at 450 s had 21% in compactions, and nodes gave up their leaderships for network delay 121 times.
- A replica that moves leaves its devices behind, relayed. Congestion that only devices see does not lengthen the interval.

## `storm.json` on 192 cores
Key scope at c84d3e7 and store scope at 036bde9 passed. The slice had predicted 55 to 68 s for 99% and a depot p99 of 200 ms; the full size took 111 s and 604 ms.
In key scope, transcoding was 11% of a node, and the budget's fast start stalled links in the first seconds. 036bde9 changed both, and store scope then had a
first window of 852 ms for crews instead of 1,880. Key scope was not repeated.

## With epochs, replica sets and admission

**Questions that one machine cannot answer.** First, on 12 nodes and 12 generators at the fleet's density: does a node with few peers carry its share through a tunnel, and do the scripts work? Then at full size: do 200,000 stores and 1.5 million connections pass, with the storm, the kill and the power loss?


### Two trials at 12%
Both had 12 nodes, 120 partitions, 180,000 connections, key scope, TLS and tokens. That is 8% more for each node than the fleet on 108.

The first, at ef1932f7, had three cores for each node, of which the hosts took 10 to 50%. It was stopped after 260 s without a verdict.

| Seen | Change |
|---|---|
| Two of six generators collapsed for good: their own lag timed devices out, and the new dials added lag | Timeouts omit the generator's lag, and the storm has its own machines |
| Nodes led 8 to 12 partitions, so some were at their limit of connections | Leaders are balanced within a set |
| Stalls of 70 to 700 ms caused 17 verdicts of slowness in three minutes, and one eviction moved 11,000 devices | An eviction needs 1 s of slowness for each 1,000 devices |
| Depots had an excess p99 of 0.2 to 4 s without a fault | Probably [admission](admission.md), which throttled a light load when commits became slower |

The second, at 48311ef7, had four cores for each node. Its questions for the full size: do 36 replica sets behave like four, and do the metadata group, the placement and the health checks hold with 108 nodes?

It passed for all 24,000 stores, on 13.0 of the nodes' cores. The storm's catch-up p99 was 34 s. The excess p99 on fast links, in ms:

| | Crews | Branches | Depots | Regional stores |
|---|---|---|---|---|
| Outside the faults and the storm | 129 | 111 | 104 | 141 |
| Whole run | 572 | 314 | 151 | 6,368 |
| Worst window | 42,240 | 38,656 | 13,120 | 30,848 |

The storm alone raised the crews' windows to 80 to 660 ms. The regional figure includes returning writers, which must download up to their conflict.

**A lost node's devices are the tail.** After the kill they had a p99 of 8 to 9 s for 20 s, and after the power loss some waited for 73 s. Two causes are mixed. The two other nodes of the set had room for at most 3,000 of its 14,000 devices, and nodes counted up to 28,000 refusals. And the one or two generators with those devices delayed up to 39,000 dials.

### Full size, without a verdict
The same commit in key scope: 108 nodes with four cores and 1,080 partitions, and 148 generators (50 for depots, 40 for regional stores, 58 for the rest). About a third of the nodes lost 25 to 65% of their time to their hosts.

The cluster carried the load for 600 s with the storm, the kill and the power loss, and no partition was unavailable at the end. **The run does not count:** 105 generators passed, 36 failed, and 7 had not finished when the machines were released.

| Mistake | Effect |
|---|---|
| The certificate named only the trial's 12 hosts | The first preload went through those nodes, and was repeated |
| Each generator recorded the placement just before its own preload, and nobody compared the digests | Partitions had already moved, so there were at least three placements. Some stores ran on two generators, and presumably others on none |
| All machines were fetched in one request, which exceeded a size limit | Only 44 generators' files remain, and no node's log |

The 12 failures of regional generators are six pairs with different digests. Each pair names the same store, with "no device committed the event". One of the 24 other failures was read, and had that violation too. The harness should refuse such a run at its start; today only `merge` does.

What the progress lines and the remaining reports show:

- Nodes used 0.6 to 1.8 cores each before the storm, typically 0.85.
- The excess p99 in windows of 10 s was typically 100 to 500 ms, and several seconds in some sets. Generators often lagged by as much.
- The storm's catch-up p99 was 41 to 205 s on the 40 generators, with a median of 82 s.
- **Imports stall on a slow disk.** While the preloads saturated the hosts' disks, single depots fell from about 100,000 to under 5,000 events/s. On one such set, a node's pushes had waited 6 s each for admission, while its commits took 0.24 s.
- Slow nodes gave up leaderships, which left 7,000 to 16,900 devices on a node. The limit is 16,928.

## Without an operator

The runs below need [no manual step](unattended-fleet.md) except the power loss. All have TLS and tokens, and each figure is from one run.

**Questions for a trial at 10%** on 12 nodes of three cores: does the default scope hold on separate machines, do a lost node's devices find room in other sets, and does a run complete without manual steps? The full size then asks again whether the fleet passes, in both scopes.

### Two trials in store scope

The first collapsed in its generators, and was stopped after 230 s. I had given crews two cores. A saturated machine delivers about 0.35 cores less than it has, and its tunnel took 0.6, which left 0.85 for 24,000 devices. Processors also differ by a factor of two between machines.

The second, at 4% on six nodes (cd796a2f), passed for its 8,000 stores, but crews had an excess p99 of 10 s and depots of 5.5 s. Both depots were in one set, so the controller copied one at full speed during the power loss, and one crew generator lagged by seconds. [A lost node](lost-node.md) has the changes.

### Full size in key scope

**Question for a second run at full size:** does the fleet pass once long backlogs go to replicas, and the nodes have four cores?

| | 9825da5c | 155254ff |
|---|---|---|
| Nodes | 108 of 3 cores | 102 of 4 cores |
| Generators for depots; regional stores; the rest | 50 of 3; 40 of 3; 58 of 4 | 25; 25; 44, all of 4 |
| Stores that passed | 199,999 | **200,000**, with 26 billion checks |
| Drain | Over 120 s, for one device | 10 s |
| Nodes' cores: before the storm; whole run; their machines' | 85; 101; 221 | 95; 109; 223 |
| Excess p99 on fast links outside the faults and the storm, ms: crews; branches; depots; regional | 149; 173; 233; 153 | 183; 187; 450; 290 |
| The same in the whole run | 1,656; 1,512; 2,960; 179,200 | 239; 237; 478; 34,048 |
| Catch-up p50; p99 | 118; 378 s | 60; 133 s |
| Worst window of the kill; of the power loss, in depots | 1.0; 31 s | 1.1; 4.1 s |
| Generators' lag p99, ms: crews; depots; regional | 25; 17; 193 | 35; 97; 1,004 |

Both had 1% SDK devices and a memory budget of 4 GiB. The first run's "steady" windows all precede its storm, which never ended, so that row favors it.

**The first run had two causes, and the second changed both at once.** From the storm's start, every node's machine stayed at 2.3 busy cores, the host's limit, of which the node had 1.05 and live work took 0.78. I had chosen three cores from the steady load alone. And most returning devices caught up on nodes without a replica, which added 279 GB of traffic between nodes. One depot device on a poor link then never caught up: [K472](k472-catch-up-starves-on-a-saturated-network.md).

**The misses of the second run.**

- The nodes use 109 cores instead of 80. A profile of one node at 430 s has 31% in flushes to devices, of which 24 are TLS and the socket write, 18% in the loop, 7% in disk work and 5% in garbage collection. [The roofline](node-roofline.md) has the same order.
- The tail is between nodes: for the slowest 1% of crews' deliveries, replication takes 364 of 625 ms. The median node committed in 8 to 16 ms and the slowest in 36 to 160, while the hosts took up to 1.9 of a machine's cores.
- The catch-up p99 is 133 s instead of 90. The regional generators lagged by 1 s, and the median node had no waiting request, so the generators are the likely limit; no run has shown that.
- The regional p99 of 34 s is the returning writers, which must download up to their first conflict.
- One to five leaderships changed each second throughout, apparently after verdicts of slowness. [They did not oscillate](fleet-tail.md#trace).

### Full size in store scope

**Questions:** does the default scope pass for 200,000 stores, with depots at a p99 of 3 s? And where do the machines' time and the slowest deliveries' time go? Stalls of hosts, the tunnels and 34 replica sets do not exist on one machine.

The run failed for one depot, which did not drain. [Where the time goes](where-the-time-goes.md) has the figures of this run and the next two.

**Question for a trial at 12%:** beside the tunnel, a node gets two of its machine's four cores. Do its garbage collections stall less with two or three Go processors than with four? One machine cannot emulate the tunnel. [They do not](fleet-tail.md#tried-and-not-kept-fewer-processors).

**Question for a second run in store scope:** does it pass once backlogged devices are deferred, idle replicas take over a slow one's encoding, and large nodes hand over less often? Depots' generators get six cores, and a regional generator has four stores instead of five, so that fewer figures are the generators' own.

All stores drained, but **the run failed in its final read,** for 11 crews. Their partition had begun to move, and the harness demanded the log from a destination that had none yet, on a machine that lost half of its time to its host. The three old replicas and two other destinations had the whole logs. The harness now requires `replica_count` whole logs and those of all nodes that have a replica.

**Question for a third run:** does the release's code pass with that check?

**It passed for all 200,000 stores** at 8b9d4c36, with 26 billion checks, and drained in 10 s. Depots had a p99 of 14 s instead of 3. Two of them shared each generator, which lagged more than in the second run.

### After the work on the limits

**Questions:** do the depots keep up in the whole fleet now that the queue's window follows the commit rate, with a p99 of 3 s, and 10 s on every generator? Does the storm end within 60 s? One machine has neither 34 replica sets, nor hosts that stall single nodes, nor the tunnels' delay between replicas. The nodes are as before. Each depot gets a generator with six cores and each regional store one core, as in the run whose generators kept up. [Where the time goes](where-the-time-goes.md) has the result.
