# Placement

## Problem

A cluster grows from 3 to hundreds of nodes online. A few depots carry most of the load, nodes fail, and the component that decides must not be on the data path.

## Decisions

**The map is desired state.** The controller writes a target for a group. The group's own leader takes the Raft steps (add a learner, promote, hand over, demote, remove) and reports arrival. The alternative, a controller that orders each step, needs a durable state machine per move and stalls half-way when the metadata group does. The risk of desired state is a leader with an old map that undoes a move, for example on an empty disk, where the map is the initial one. So a leader changes members only while the controller has confirmed its map within four report intervals.

**Deltas without a log.** Each node and group records the map version that last changed it. The changes since any version are a filter over the current map. The metadata group stores the map as one value; changes are at most a few per second, so finer keys would gain little.

**Reports, not gossip.** Each node sends one report per interval and gets one answer. The interval is 1 s up to 250 nodes and then grows, which holds the controller at 250 reports/s. Pings go only to nodes that share a group.

**Count and load are separate goals.** The first idea was one weight, 1 + load / mean load. On paper, one depot among idle stores then weighs as much as hundreds of partitions, and its nodes shed hundreds of idle replicas for no gain. Now hot groups move only for load and cold ones only for count. A hot group moves only if the peak falls by a third of its load, so a single depot never moves.

**1,024 partitions.** Three nodes hold them all for 28 envelopes and 2.2 KB per node and second when idle. At 300 nodes each has ten replicas. At 1,000 each has three, and some lead nothing; a cluster of that size should be created with 4,096.

## A failure

The first balancer took the mean over the live nodes. When a node went down, the mean shifted and replicas moved among the others before the rebuild delay. A rolling restart would have copied data. A node that is down now counts until it is lost.

## Measurements

Real Hosts and Managers on a simulated network, with small partitions, so copying takes no time (`go test ./internal/core/placement -run LargeCluster -v -nodes N`). Times are simulated and have a resolution of a few seconds.

| Nodes | Grow by a quarter | Rebuild 5%, after the delay | Drain 10% | Replicas per node after growth | Idle, per node and second |
|---|---|---|---|---|---|
| 40 (160 partitions) | 6 s | 1 s | 2 s | 11 to 13 | 82 envelopes, 1.8 KB |
| 300 | 8 s | 1 s | 3 s | 9 to 11 | 99 envelopes, 2.0 KB |
| 1,000 | 20 s | 2 s | 8 s | 2 to 4 | 31 envelopes, 0.6 KB |

Idle traffic follows the number of peers, at most twice a node's replicas and at most the cluster's size. With 1,024 partitions that peaks between about 50 and 100 nodes, at some 50 peers or 250 pings a second; that size was computed, not measured.

The controller alone with modelled nodes and 40 depots with ±30% noise (`-run FleetPlacement`): after growing fourfold with a controller failover and lost nodes, no node holds two depot replicas at 300 or 1,000 nodes. At 32 nodes, a node leads at most 2 and holds at most 6 (mean 4). In each case nothing moves in the following five minutes.

Real processes on one machine, with 1,100 devices writing through the first four nodes (the load of `chaos.json` at half its rate, one run): 4 nodes grew to 12, one was killed, and seven were drained and removed. After 25 s every node held 243 to 270 replicas. With a rebuild delay of 10 s, no partition was at risk 25 s after the kill. The drain took 23 s. The depot's longest gap between acknowledgements was 115 ms, and the checker found no violation. The partitions were small, so these times say nothing about copying large ones.

## Not done

Load is write load only; readers, connections and stored bytes do not count. Partitions do not split. Removed nodes stay in the map, at about 100 bytes each.
