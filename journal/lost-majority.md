# A majority without its disks, and two stalls

## Problem
All three were reproduced on processes of commit 4a471a4.

| Input | Before | After |
|---|---|---|
| Node 3 lags. Nodes 1 and 2 start without their directories. | The head went from 20 to 5, and the status was healthy. | 1,024 partitions stop, also after a restart of all nodes. With one disk back, the head is 20. |
| Node 4 has replaced node 1 and is wiped while node 2 restarts. | 64 of 64 partitions unavailable | 0 |
| Five nodes: node 1 is killed and removed, and node 2 restarts at once. | 18 of 64 unavailable | 0 |

The [recovery rules](recovery.md) treat an empty disk as the oldest copy. That is safe for one disk, and throws away
the one thing that an empty disk has over an old one: it can be noticed.

## Noticing the loss
| Option | Verdict |
|---|---|
| Count the answers with an empty log | A replica that has received half of the log and restarts looks like one that lags. Three empty replicas look like a new cluster. |
| An `init` command or flag | Breaks every existing start script, and the flag stays in the unit file. |
| Record in the metadata group which nodes have had data | That group is lost in the same accident. |
| A flag "has passed creation" that peers remember | Peers learn it after the first commit can happen. A node that dies in between knows nothing. |
| **A stored flag on each replica, and disk IDs that peers store before they confirm them** | Chosen. |

Initial nodes do not know the addresses of those that joined, so they listen for 1 s (the longest redial delay and a
ping, with slack) before they create a cluster. If the joined nodes are away for longer, a second cluster starts, with
other entries at the same indexes and terms. Its nodes exit at the first envelope that shows this.

That exit must have no false alarm, and my first two rules for it had one each. Overwriting a peer's ID when it ran on
a temporary disk would have refused its real disk on return. Recording a placeholder for every peer at an upgrade would have
stopped all initial nodes when an older node joined and was then upgraded. A joined node now records only the ID of an
original or upgraded disk, and never changes it.

The simulator found one more: a node whose record was damaged assumed that all peers had had disks, and in the first
milliseconds of a cluster that marked every replica as lost. It now assumes nothing, like a wiped node.

Half of the voters count as a majority here, from four on. Probes carry the union of a joint configuration, and its two
common voters can commit alone.

## Accepting it
Letting the empty replicas vote is the smallest change, and covers only the simplest case. Wiped nodes that had joined
have no replica to release; a damaged replica's floor is unreachable; and a returning disk would have a longer log
that conflicts with new commits. So the command resets the group, as TiKV's and CockroachDB's recovery tools do. The gap
of 2³² in index, term and map version lets the existing rule for removed replicas dispose of returning disks. The cost is
a snapshot for every other replica: 4.9 s for 1,025 nearly empty groups.

The survivor applies its whole log first. A follower learns of a commit up to 400 ms late and does not sync that, and in
the test above it showed head 0 with five acknowledged events in its log.

Block caches assumed that confirmed events never change, so a node without a replica would have served the lost history. The
relay recognizes the gap in the term and clears them.

## The stalls
A node that asks to join is answered from any node's map after 1 s, if that map already lists it. The controller goes
first, because a map that is a second old could return the ID of a node that has just been removed.

A removed node that is silent counts as having answered with an empty disk. The replica then also needs the answers of
the nodes in the current map, since the removed node may have been the last to know that the group has moved.

## Why the simulator missed them
Its wiped nodes took the newest map out of thin air, and its operator asserted disks wherever a replica waited for a
removed node. It now runs the `startup` package, and its operator has only documented steps. With one fix taken out at a time,
and no fault aimed at either stall:

| Without | Failing seeds, from seed 1 | First |
|---|---|---|
| The answer from the local map | 5 of 5,000 | 72 |
| The rule for removed nodes | 10 of 4,565 | 247 |
| The stop | 10 of 1,863 | 22 |

With all of them, 20,000 seeds passed.

## Not done
A wiped node whose `--join` names only nodes that have left cannot start. Its peers dial it, so it could learn their
addresses, but a new node at a reused address would then join the wrong cluster.
