# Where the fleet's time goes

The main job at full size is `workloads/fleet.json`: 200,000 stores, 1.5 million connections and 200,000 events/s for 600 s, with TLS, tokens, a storm, a kill and a power loss. Repeat this table before choosing what to speed up, and after each large change. `scripts/tabulate-fleet.py` computes its figures from the files of `scripts/bench-fleet.sh`.

## Store scope at 8b9d4c36

One run on 102 nodes with four cores, and 117 generators. **Every store passed the checker.** All machines are virtual, their links are tunnels that use their cores, and their processors differ by up to a factor of two.

| Phase | Limit | Half | 90% | Last, or p99 | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A crew's delivery | p50 114 ms, p99 330 | 126 ms | | **700 ms** | Replication 50 ms, links 51, rebase queue 24 | Waiting for others: the queue 675 ms, replication 415. Faults and outages 210 |
| A branch's | Not computed | 231 ms | | 972 ms | Queue 89, replication 87, links 55 | The queue 1,078 ms, replication 393 |
| A regional store's | p50 114 ms, p99 330 | 330 ms | | **27 s** | Queue 128, replication 121, links 62, flush 17 | More work: a returning writer downloads for 34 s, and then queues for 7 |
| A depot's | p50 116 ms, p99 334 | 636 ms | | **11 s** | Queue 298, replication 252, download 34 | The queue, 36 s, in the depots of the next row |
| The depots' p99, by generator | 334 ms | 2.8 s | 28 s | **134 s** | | Slower machines. One node of the last lost 1.35 cores to its host and committed in 90 ms, where the medians are 0.16 and 39. The third last generator lagged by 322 ms. The second last has no clear cause |
| Import of 417 million events, by generator | 7 s; 17 s for a depot | 28 s | 73 s | 120 s | Nodes: computing 23%, kernel 28, disk wait 2, stolen 3, idle 44 | More work: a depot is 5 million events in one partition |
| The storm, by generator | About 15 s | 113 s | 137 s | 143 s | Nodes: computing 30%, kernel 42, disk wait 2, stolen 6, idle 21. Generators: 33, 34, 0, 6, 27 | A short tail: most generators were saturated, and lagged by 0.5 s |
| The storm, by device | p50 1.6 s, p99 15 | 52 s | | **108 s** | | In the run with more generators, [the budgets of three replica sets](storm-tail.md#what-stands-in-the-way) |
| Drain, by generator | 1 s, or an outage of up to 40 s | 5 s | 7 s | 10 s | | |
| The nodes' cores | 36 | 1.3 each | | **135** in all | Machines: computing 26%, kernel 40, disk wait 2, stolen 5, idle 28 | |

Deliveries are on office and LTE links. Their stages are means: of the middle tenth under "Up to the 90%", and of the slowest 1% in the last column. The harness estimates the split between queue, replication and flush. A host grants about 3.1 of the four cores, so a machine that is 22% idle is saturated. Kernel time is mostly sending and receiving, by the node and by the tunnel.

A node's own CPU time, from profiles of 17 nodes:

| % | Computing | Sending | Receiving | Disk calls | Scheduling | Garbage collection |
|---|---|---|---|---|---|---|
| Before the faults | 66 | 16 | 3 | 4 | 8 | 2 |
| In the storm | 74 | 14 | 3 | 3 | 4 | 3 |

### How the limits are counted

- **A delivery:** an ideal protocol on the same simulated links, with a server that takes no time (`internal/harness/linklimit`). In store scope, an event commits one round trip after its author is near the head.
- **The import:** 6.5 µs for each event on 408 cores, to compress it on three replicas (1.5 µs each) and validate it once (2 µs, assumed). One depot's leader needs 3.5 µs for each event on one core.
- **The storm:** [each device's backlog over its link](storm-tail.md#the-limit).
- **The cores:** 180 µs for each event, as a minimal node without elections or conflicts takes ([the roofline](node-roofline.md)).

## Three runs

The first run's table chose the work: [long backlogs](queue-long-backlogs.md), [the storm's encodings](storm-tail.md) and [handovers](fleet-tail.md). The generators changed too, so those entries have each change's own gain, and these columns do not.

| | 2c3b2969 | a098642a | 8b9d4c36 |
|---|---|---|---|
| Generators' cores for a depot; for a regional store | 4; 0.8 | 6; 1 | 4, with two on a machine; 0.8 |
| Verdict | One depot did not drain | [A fault of the final read](full-fleet.md#full-size-in-store-scope) | **Passed** |
| Drain | Over 120 s | 41 s | 10 s |
| Depots on fast links: p50; p99 | 0.62; 46 s | 0.56; 4.1 s | 0.64; 11 s |
| Their p99 by generator: half; 90%; last | 2.3; 32; 403 s | 1.7; 5.4; 57 s | 2.8; 28; 134 s |
| Their generators' lag at p99 | 201 ms | 8 ms | 112 ms |
| Crews: p50; p99 | 122; 564 ms | 120; 1,144 ms | 126; 700 ms |
| The storm by device: p50; p99 | 49; 124 s | 41; 108 s | 52; 108 s |
| The nodes' cores; stolen cores | 134; 13 | 134; 13 | 135; 20 |

In the first run, a depot's work for each commit grew with its backlog, so four never recovered. In the second, one saturated generator of crews lagged by 7 s for two minutes, which is the crews' p99. In the third, every depot recovered.

**A wrong reading.** After the first run I concluded that the storm had no tail, because all generators ended at similar times. But a generator ends with its last device, which hides that a few slow replica sets held the last devices.

## What stands in the way

- **A typical delivery is within twice its limit only in crews.** A depot's takes 5.5 times its limit, and nearly half of that is waiting for other devices' replays. Conflict keys remove that wait: in key scope the p50 was 147 ms.
- **The tail is machines without spare time.** A whole-store event needs several round trips through its leader, so each stall delays it several times, and a depot's backlog outlasts its cause. With idle generators and less stolen time, the second run had 4.1 s instead of 11.
- **Half of a node's machine is not the node,** but mostly the tunnel. It has 2.6 busy cores of the 3.1 that it gets, of which the node has 1.3. A storm or a collection uses up the rest. Only a run on a real network can separate the product's tail from the tunnel's.
- **The nodes take 3.7 times their limit,** spread over functions of about 3% or less, except for the sends.
- **In the storm, nodes encode four times the needed events.** That is the largest known saving, and its cause was not traced.
