# Recovery of restarted replicas

## Problem

Raft assumes that a disk remembers. A node that returns with an empty or restored disk has forgotten votes and acknowledgements, and nobody tells it. With etcd raft it then panics on a heartbeat, or elects a replica that lacks committed entries.

The starting design: every start is a possible rollback; compare with enough peers to meet every majority; adopt the highest term; do not vote until caught up; rebuild an empty, damaged or rolled-back replica under a new ID, as a learner. The rules were reasoned, not checked.

## What changed

**No new ID after a lost disk.** A rolled-back replica looks like a lagging one if the leader has changed meanwhile, so safety cannot rest on the new ID. It only worked around etcd raft's match index, which never falls within a term. A new term resets it as well. So a heartbeat carries the term of its commit index, a follower that lacks that entry rejects it, and a leader that sees a rejection at or below the match index campaigns again. That costs one election instead of four membership changes per group, and it works when there is no leader. New IDs and learners remain for moves. An ID is the index of the entry that added it plus the node ID, so any committed membership shows whether it was removed.

**No bootstrap.** An empty disk is the oldest possible copy: the initial placement at index 1. Creating a cluster, restarting and refilling a wiped node are one code path, and there is no flag that could create a second history. The price is that a new cluster needs all its nodes. The one exception is a node that created its cluster alone, which has nobody to ask; it must be given seed addresses once the cluster has grown.

**A floor instead of abstention.** A replica votes as if it had the most complete log that it heard of. That replaces the special case for "everyone restarted".

## Holes found

| Hole | Found by | Fix |
|---|---|---|
| With five replicas, three answers meet every majority but may omit the candidate that holds the forgotten vote. It completes its majority later, and the term has two leaders. | Reasoning; confirmed by the model (`N=5 IGNORE_ONE_PEER`, depth 14) | Ask all other replicas. No change for three. |
| X commits the removal of D. D and R have not applied it, and R elects D. R rolls back, asks only X, and elects X in the same term. | Reasoning; confirmed by the model (`WITH_REMOVAL IGNORE_DEMOTION`, depth 26) | A leaving voter first becomes a learner, and learners are asked too. |
| The first fix for that was to forbid a replica with its own removal in its log to campaign. If it has the longest log, everyone's floor is above every electable log. | Reasoning, after the next row | Replaced by the demotion. |
| A learner's uncommitted entries raised the floor above every voter's log: no leader, for ever. | Seeded fault test, 2 of the first 60 seeds | A non-voter reports only its committed position. |
| The longest log ends in entries that its holder loses in a crash. | Reasoning | Probes repeat, and the floor follows the latest answers downwards. |
| A replica that missed the commit of a removal waits for the vote of the removed one. | Reasoning | A probe's answer also advances the commit index. |
| A new learner would wait for the dead voter that it replaces. | Reasoning | A leader that confirms its leadership after the probe answers for all. |
| An unreadable membership loaded as an empty one, and healthy peers concluded that they were removed. | The simulator's damaged-disk fault | A membership without voters is unknown. |
| A damaged table file damaged each repaired replica again, ten times a second. | A test that flips a bit in a real file | Repairs back off from 1 s to 5 min. |

etcd raft sends a vote request before its term is synced. The rules need a candidate to remember that term, so the request waits for the sync. That adds one fsync to an election.

## Evidence

`spec/recovery.pml`, exhaustive. Seven variants that each remove a rule fail, as they must.

| Bounds | States | Errors |
|---|---|---|
| 3 nodes, 2 terms of 2 entries, 2 restarts | 19.3 million | 0 |
| 3 nodes, 3 terms of 2 entries, 1 restart | 10.8 million | 0 |
| 3 nodes with a removal, 2 terms of 3 entries, 2 restarts | 87.3 million | 0 |
| 5 nodes, 1 term, 1 restart | 1.6 million | 0 |

Five nodes with two terms did not finish in seven minutes. [Joint consensus](membership-changes.md) came later, with its own runs. The model does not add learners, so the learner's shortcut is covered only by the seeded tests. It also lets a leaving replica keep its commit index across a restart, which the implementation does not guarantee.

`go test ./internal/core/replication -run RandomFaults -seeds N` runs real Hosts on 3 to 8 nodes with crashes, lost and old disks, loss, reordering, one-way partitions, pauses, slow disks, clock jumps and moves. 2,000 seeds passed, as did 150 with the placement controller (`go test ./internal/core/placement -run UnderFaults -seeds 150`).

## Not done

A snapshot is always the whole partition, even if the replica lacks only a few seconds. The wait for a dead peer was [removed later](exclusion.md).
