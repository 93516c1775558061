# Where the fleet's time goes

The main job at full size is `workloads/fleet.json`: 200,000 stores, 1.5 million connections and 200,000 events/s for 600 s, with TLS, tokens, a storm, a kill and a power loss. Repeat this table before choosing what to speed up, and after each large change. `scripts/tabulate-fleet.py` computes its figures from the files of `scripts/bench-fleet.sh`.

## Store scope at d674ab15

One run on 102 nodes with four cores, after the changes to [the queue's window](queue-window.md), [admission](wide-overload.md), [handshakes](failover-handshakes.md) and [the storm](storm-lane.md). Each depot had a generator with six cores, and 50 generators with four cores ran the regional stores and 50 the rest. **Every store passed the checker.** The machines are as described for the older run below.

| Phase | Limit | Half | 90% | Last, or p99 | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A crew's delivery | p50 114 ms, p99 330 | 112 ms | | **3.6 s** | Replication 44 ms, links 48, rebase queue 18 | Slower machines: two saturated generators have 69% of the samples above the p99. Without them it is 0.64 s |
| A branch's | Not computed | 205 ms | | **3.9 s** | Queue 76, replication 73, links 53 | Presumably the same generators |
| A regional store's | p50 114 ms, p99 330 | 294 ms | | **14 s** | Replication 112, queue 106, links 61, flush 16 | More work: a returning writer downloads for 17 s, and then queues for 6.5 |
| A depot's | p50 114 ms, p99 330 | 540 ms | | 2.6 s | Queue 249, replication 220, links 60 | The queue, 6.4 s. Five depots in three replica sets have 74% of the tail |
| The depots' p99, by generator | 330 ms | 1.8 s | 4.0 s | **30 s** | | A fault: the last lost a replica's power during the storm. Three more are above 10 s, each with a replica that lost 1.6 to 2 cores to its host |
| Import, by generator | 7 s; 17 s for a depot | 28 s | 78 s | 110 s | Nodes: computing 21%, kernel 23, disk wait 2, stolen 3, idle 51 | More work |
| The storm, by generator | About 15 s | 64 s | 77 s | 92 s | Nodes: computing 29%, kernel 41, disk wait 2, stolen 6, idle 22. Generators: 29, 31, 0, 5, 34 | Their hosts took 0.5 cores instead of 0.2 |
| The storm, by device | p50 1.6 s, p99 15 | 33 s | | **73 s** | | |
| Drain, by generator | 1 s, or an outage of up to 40 s | 4 s | 8 s | 41 s | | Not traced |
| The nodes' cores | 36 | 1.2 each | | **125** in all | Machines: computing 24%, kernel 39, disk wait 2, stolen 4, idle 31 | |

Six nodes' profiles after the storm have 64% computing, 21% sending, 3% receiving, 3% disk calls and 9% scheduling. The generators' lag at p99 was 8 ms for depots, 101 ms for crews and 143 ms for regional stores.

**The comparison.** The older run with equal generators for depots is a098642a's below: 4.1 s for depots, 57 s on the worst generator, and 108 s for the storm. The release's run had 11 s, 134 s and 108 s, with slower generators. These are single runs on hosts that differ, so only [the slice](limits-benchmark.md) shows each gain beyond the noise.

**The crews' p99 is five times the release's 0.70 s,** which excludes no generator either. One generator had no idle core from 170 to 310 s and lagged by up to 4.7 s, and another lost 1.9 cores to its host for 50 s. Other generators on the same nodes had about 0.7 s. Four cores for 30,000 devices are still too few on the slowest hosts.

**What stands in the way.**

- **Two nodes cannot carry a set's load during the storm.** After the power loss, the worst depot's acknowledgements fell from 2,000 to 57 a second. Each remaining node had about 4,000 requests waiting for admission, and committed in 120 ms instead of 40. Nodes that lose cores give up their leaderships but keep their devices, because the others are full.
- **The new push window is a suspect, neither shown nor excluded.** From 390 to 440 s, without a fault, one node lost 0.8 cores and committed in 50 to 70 ms, just above the window's target. Its throughput fell by 30%, 6,964 requests waited, and its crews' p99 reached 54 s. It never counted as unhealthy. Saturation could explain that too, and the samples lack the windows' sizes.
- The last section's points on the tunnel and the nodes' cost still hold.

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
