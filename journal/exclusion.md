# Restarts while a node is down

## Problem
A restarted replica [waits for all its peers](recovery.md), because its disk may be an old copy. One dead node and one
restart therefore stopped all 1,024 partitions of a three-node cluster, and the operator's assertion lasted only until
that node's next start.

## Options
| Option | Verdict |
|---|---|
| Stop waiting after a timeout | Loses events with an old disk. It is now the planted bug `skip_voter_before_exclusion`, caught at seed 201. |
| Trust a marker of a clean shutdown | A copy of the disk has the marker too, and a crash has none. |
| An in-sync set beside Raft's membership, as in Kafka | The first plan. It needs a new entry type, a second commit as proof, a place in snapshots, and filters on votes and acknowledgements inside etcd raft. Older nodes would ignore all of it. |
| Remove the silent replica | Needs no new rule, but every return after 3 s costs a snapshot of every partition. |
| Demote it, and commit a marker after which nobody asks it | Safe, but the marker is new stored state. |
| **Demote it, and ask no learner while the number of voters is even** | Chosen. No new entry, no new stored state, and older nodes understand the change. |

Learners were asked because a demoted voter can still be elected in the joint configuration that it has not left. The
[earlier model runs](membership-changes.md) had shown that this matters when four voters become three, but not when three
become two. The reason is parity: two majorities of an even number share two voters, so one forgotten vote cannot give
a term two leaders. An odd number is also exactly the one that can shrink without a smaller majority.

## The model, before the code
`spec/recovery.pml` with `WITH_EXCLUSION`: demotion and readmission, each through a joint configuration, and the
learner's shortcut, which the model had lacked. Two terms unless noted. These runs used hash compaction; the tests
run the smaller ones without it.

| Bounds | States | Errors |
|---|---|---|
| 3 nodes, 5 entries a term, any old disk on a voter | 7.9 million | 0 |
| The same on the excluded node | 9.9 million | 0 |
| 3 nodes, 5 entries, 2 restarts, empty disk only | 64.7 million | 0 |
| 3 nodes, 3 entries, 2 restarts, any old disk | 206 million | 0 |
| 5 nodes, 1 term of 5 entries, empty disk only | 108 million | 0 |
| 5 nodes, 3 entries, empty disk only, starting in the joint configuration; the leader loses its disk | 42.0 million | 0 |
| The same; a follower loses its disk | 57.0 million | 0 |

Five nodes with two terms from the very start reached the memory limit at 261 million states, without an error. The later
start (`FIRST_LEADER`) still finds the known violation with four nodes and `IGNORE_DEMOTION`.

| Variant | Violation |
|---|---|
| Skip the node once the joint configuration is applied (`IGNORE_JOINT_END`) | Two leaders in a term, depth 26 |
| Count its return only once that is applied (`IGNORE_PENDING_PROMOTION`) | Two leaders in a term, depth 43 |
| Shrink four voters to three (`N=4`) | A commit on two of four disks |

The model changes one node. An exclusion during a move is covered only by the seeded tests and the simulator.

## What else had to change
- **One cut link.** The leader alone would exclude a node that its other voter still reaches, and the leader's death would then stop
  the partition. Envelopes list their sender's silent peers, and all live voters must agree. Older nodes list none, which
  also keeps the mechanism off beside them.
- **Power loss.** The commit index is synced only with an entry, so both voters could restart in the joint configuration.
  The leader appends an empty entry after the change.
- **Readmission** does not wait for the metadata group, as moves do.
- **Readiness.** My first version called a returning replica ready as soon as it had the log. It had not applied its own
  demotion yet, and a test that killed the leader at that instant stalled.
- **Removal** of a dead node waits for its exclusion, since nobody asks a removed node. One of two voters is never removed. In two
  seeds it still was, and I wrongly blamed a cut link to the controller: a node back from a long pause had reported its former
  leadership. A leader's report now counts for a removal only after 3 s of reports.
- **A new way to wait.** If a voter dies before the excluded node is back, the other two used to serve unless one had restarted.
  Now they cannot. The remaining voter holds every commit, so the operator's assertion [resets](lost-majority.md#accepting-it) the partition
  to it without a loss, at the cost of a snapshot.

## A hole that the model could not see
One of the 100,000 seeds from 21,000,000 served a read from a revived history. A partition with the voters 4 and 5 had moved
on. Node 5 was wiped, and with it its tombstone, and had nothing to catch up on. Node 4 then returned to a copy from before the
move. It asked only node 5, one lost voter of two is no majority, and node 5 elected it with an empty replica. With three
voters this needs two forgotten tombstones, and the stop for a lost majority catches that.

The model never moves a group away from the nodes that a replica asks. A node without data now adds the partition's nodes from its
own map to its answer if it is not among them, and the asker waits for those too. That relies on the wiped node having received the
map, which is part of catching up. My first version took this from any awaited node. A new learner then made the voters wait for
the dead node that it was to replace, in 8 of 1,912 seeds that all had moves and restarts. It now applies only to two voters.

## Measurements
Three processes with 1,024 partitions on a shared, busy 32-core machine, and 32 HTTP writers. Every acknowledged event was
read back at its position.

| Step, with node 3 dead | Two runs |
|---|---|
| Kill and restart another node, until both are ready (three times a run) | 0.37 to 0.58 s; before, for ever |
| Node 3 returns, until it is readmitted everywhere | 0.76 and 0.70 s |
| The assertion after a kill of all three | 1.6 and 1.6 s |
| The assertion after a voter died and the excluded node returned | 4.9 and 4.7 s |

| Cost, three alternating runs | 4a471a4 | Now |
|---|---|---|
| CPU of both nodes from 2.5 to 4.5 s after the kill, idle | 50, 70, 70 ms | 360, 340, 350 ms |
| CPU of both in 10 idle seconds afterwards | 390, 370, 380 ms | 340, 490, 400 ms |
| Slowest push in the second of the exclusion, on tmpfs | 26, 35, 29 ms | 79, 46, 99 ms |

All groups change at once. Spreading them would hide that one slow moment, but lengthen the time in which a restart stalls.

A rolling upgrade from 4a471a4 under the same load, with an old and a new node each dead for 5 s on the way, lost none of
20,039 events, and its longest wait was 0.5 s. Two new nodes excluded and readmitted an old one.

The simulator's restart phase fails at seed 7 if learners are still awaited.
