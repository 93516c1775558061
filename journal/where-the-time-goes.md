# Where the fleet's time goes

The main job at full size is `workloads/fleet.json`: 200,000 stores, 1.5 million connections and 200,000 events/s for 600 s, with TLS, tokens, a storm, a kill and a power loss. Repeat this table before choosing what to speed up, and after each large change. `scripts/tabulate-fleet.py` computes its figures from the files of `scripts/bench-fleet.sh`.

## Store scope at 2c3b2969

One run on 102 nodes and 138 generators, all virtual machines with four cores. Their links are tunnels that use those cores, and their processors differ by up to a factor of two. **199,999 stores passed.** One depot did not drain within 120 s.

| Phase | Limit | Half | 90% | Last, or p99 | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A crew's delivery | p50 114 ms, p99 330 | 122 ms | | **564 ms** | Replication 48 ms, links 50, rebase queue 23 | Waiting for others: the queue 467 ms, replication 311, outages 140 |
| A branch's | Not computed | 223 ms | | 812 ms | Queue 84, replication 82, links 53 | The queue 789 ms, replication 315 |
| A regional store's | p50 114 ms, p99 330 | 322 ms | | **26 s** | Queue 124, replication 120, links 62, flush 17 | More work: a returning writer downloads for 37 s before it can commit |
| A depot's | p50 114 ms, p99 330 | 620 ms | | **46 s** | Queue 288, replication 241, download 35 | The queue, 120 s, in the depots of the next row |
| The p99 of each of 50 depots | 330 ms | 2.3 s | 32 s | **403 s** | | Slower generators: the last five had 0.56 idle and 0.37 stolen cores and lagged by 540 ms, the others 1.41, 0.11 and 53 |
| Import of 417 million events, by generator | 7 s; 17 s for a depot | 34 s | 79 s | 100 s | Nodes: computing 22%, kernel 26, disk wait 2, stolen 3, idle 48 | More work: a depot is 5 million events in one partition |
| The storm, by generator | 17 s | 114 s | 145 s | 157 s | Nodes: computing 30%, kernel 43, disk wait 1, stolen 4, idle 22. Generators: 31, 33, 0, 4, 32 | No long tail: the last four generators look like the others |
| The storm, by device | 2 s on LTE, 17 s on a poor link | 49 s | | 124 s | | |
| Drain, by generator | 1 s, or an outage of up to 40 s | 5 s | 8 s | **Over 120 s** | | The backlog of the four slowest depots |
| The nodes' cores | 36 | 1.3 each | | 134 in all | Machines: computing 26%, kernel 41, disk wait 2, stolen 3, idle 29 | |

Deliveries are on office and LTE links. Their stages are means: of the middle tenth under "Up to the 90%", and of the slowest 1% in the last column.

A node's own CPU time, from profiles of 34 nodes:

| % | Computing | Sending | Receiving | Disk calls | Scheduling | Garbage collection |
|---|---|---|---|---|---|---|
| Before the faults | 66 | 16 | 3 | 4 | 8 | 2 |
| In the storm | 74 | 14 | 3 | 2 | 3 | 3 |

### How the limits are counted

- **A delivery:** an ideal protocol on the same simulated links, with a server that takes no time (`internal/harness/linklimit`). In store scope, an event commits one round trip after its author is near the head.
- **The import:** 6.5 µs for each event on 408 cores, to compress it on three replicas (1.5 µs each) and validate it once (2 µs, assumed). One depot's leader needs 3.5 µs for each event on one core.
- **The storm:** the nodes sent 233 GB to 50,000 devices, or 4.7 MB each and 6.2 MB at most. LTE has 20 Mbit/s, and a poor link 3.
- **The cores:** 180 µs for each event, as a minimal node without elections or conflicts takes ([the roofline](node-roofline.md)).

### What it shows

- **Half of a node's machine is not the node.** It has 2.65 busy cores, of which the node has 1.31, and the rest is the tunnel. Disks are not a limit.
- **The main job's tail is coordination.** A depot's throughput in store scope falls when its turns become slower. Its backlog then makes replays larger, which makes the turns slower still, and it does not recover while the load lasts.
- **The storm is throughput,** since all generators are equally late.
