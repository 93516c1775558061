# Steering devices to their store's leader

## Problem
A crew's seven devices sat on all three replicas. Each event therefore cost three feeds, two relayed updates and, for two pushes in three, a relayed push. [The earlier steering](relaying.md) chose any replica, and did nothing on three nodes or with default flags.

## Options

| Question | Options | Choice |
|---|---|---|
| When does a device move? | A redirect in place of `Welcome`; a `Move` once it is live | `Move`. A redirect would double the handshakes of a failover and of a storm, when they hurt most. The cost is a second handshake later. |
| Who paces the moves? | Each follower; the leader | The leader grants 100 a second for each core, unless it is busy, slow or full. Two followers cannot know its load. |
| Which URLs are safe with default flags? | Infer it from the `Host` header; a flag; the app's list | The `Hello` has hashes of the app's URLs. A proxy can rewrite `Host`, and a listed URL is a stated fact. |
| Which stores? | All; small ones | Up to 64 devices. A depot on one node saturated [that node's link](storm-on-separate-machines.md), and its leader's death would reconnect all its devices instead of a third. |
| A returning device | A random URL; its last node | Its last node, which its storage keeps. `Welcome` lists [nodes for a failover](lost-node.md). |

A `Move` of 0.3.0 costs up to five attempts at any URL. So a move for steering is optional: one attempt, whose failure changes no backoff. An old SDK gets the plain one, and only to an advertised URL. With the harness of 0.3.0, 100 crews ended with 104 feeds on three nodes.

## Gain
`fleet_steady.json` at scale 0.02 in key scope, with TLS and lean devices, on six cores of a quiet machine, with 1,024 partitions. CPU time in µs for each event, in three alternating rounds:

| Devices | 3 nodes | 12 nodes |
|---|---|---|
| Spread over the replicas | 818, 763, 674 | 1,297, 1,262, 1,218 |
| Small stores on their leader | 808, 720, 668 | 1,246, 1,175, 1,155 |
| All stores on their leader | 784, 687, 621 | |

The gain is 1 to 7%, and up to 14% for [crews alone](contact-interval.md). That is far less than I expected: most of the cost is the writes to devices, which do not change. Gathering the large stores too would save another 3 to 7%, at about the same p99 on loopback. I kept the limit, because loopback has no link to saturate.

## Cost in faults
Four faults of `degraded_node.json`, shortened, in one run without TLS. The depot's worst windows were 0.25 s for the kill, 0.99 s for the silent node, 1.18 s for the delay and 0.96 s for the cut. [Quiet stores](contact-interval.md#kills) has the crews.

## Wrong guesses
- After a hang, the node got its share of the leaderships back, but 8 devices of 7,000. I suspected the grants. The balancer had picked the coldest partitions, which were the empty ones. It now picks by a hash, and prefers those that the node led before.
- Examining up to 8,192 connections twice a second cost 1.3% of the slice. A node now examines 512, and more only while devices move.
- On 12 separate machines with stolen processor time, stalls under a second caused 17 slow verdicts in three minutes, and one eviction disrupted 11,000 devices for 100 s. An eviction now waits for as long as its moves would take, and a slow node's devices follow its leaderships only after a minute. That change has tests in simulated time, but has not run on such machines.
- A kill first showed a p99 of 12 s. The generator limited its own dials to 300 a second.
