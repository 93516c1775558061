# Changing a group's voters

## Problem
Voters changed one at a time, which is safe in plain Raft. The [recovery rules](recovery.md) need more: after one
disk is lost, every committed entry must still be on a replica that knows itself to be a voter. Only such a replica
campaigns, and only its whole log counts towards the floor of a recovering one.

| Case | What happens | Found by |
|---|---|---|
| Demotion from three voters | The leader and the departing voter commit it. The leader loses its disk. The only complete log is on a learner, and nobody can be elected. | The simulator ([bug 12](simulator.md#bugs-that-it-found)) |
| The same, with the departing voter as the leader | The first fix ignored the departing voter's acknowledgement, but a leader's own is not a message. | Reasoning, then a directed test |
| Promotion from two voters | The learner acknowledges later entries before it hears that its promotion is committed, and the leader counts it. The leader loses its disk. The learner reports only its committed position, so the other voter is elected and **an acknowledged event is lost**. | Reasoning about the row above, then a directed test |

Each replacement of a failed node passed through both changes: three voters, two, three.

## Options
| Option | Verdict |
|---|---|
| Ignore more acknowledgements, or make the departing leader hand over | One guard for each case, and none covers the promotion. |
| Let a demoted replica campaign or send its log | etcd raft allows neither. |
| Always promote first, through four voters | While the old voter is down, the majority is all three others. Groups that grow from one node still pass through two. |
| **Joint consensus for every change of voters** | Chosen. |

The entry that ends the joint configuration is on a majority of the new voters, and a replica that has it knows that
the one before is committed. So the old voters stay responsible until the new ones know their role. One change now
swaps the learner for the old voter, with as many entries as before, and a replacement never has two voters. The guard
and the rule that a failed voter leaves first are gone. Probes carry the union of both sets, so their format is unchanged.

The leader ends the joint configuration itself, also without a confirmed placement map. Raft's automatic exit would
append an entry that the Host does not know of, and so start no retransmission timer.

## Evidence
The three directed tests in `reconfigure_test.go` fail with single-step changes and pass with joint ones.

After the change, 20,000 simulator seeds from 3,000,000 passed, as did 400 of `TestRandomFaults` and 60 of the
placement controller's fault test.

A seeded test that cut links during the few round trips of a move and then wiped a disk found neither case in 256
seeds, so it was not kept. The promotion's test uses a slow voter, two cuts directly after the right entries, and a
third cut after the loss. The simulator had not reported it in more than 300,000 seeds.

`spec/recovery.pml` now has the joint stage and a promotion, and asserts that a replica which can campaign holds every
committed entry. With `IGNORE_JOINT_CONSENSUS`, both changes violate that within 17,000 states.

| Bounds, each with 2 terms and 1 restart | States | Errors |
|---|---|---|
| Removal from 3 nodes, 4 entries a term | 2.9 million | 0 |
| Promotion to 3 nodes, 3 entries a term | 4.2 million | 0 |
| Promotion to 3 nodes, 4 entries a term, empty disk only | 3.3 million | 0 |
| Removal from 4 nodes, 3 entries a term, empty disk only | 10.5 million | 0 |

The promotion with 4 entries and old disks did not finish in 100 s. The model changes one node, so a swap of two is
covered only by the seeded tests.

I expected joint consensus to make the departing voter's time as a learner unnecessary. With three nodes it does. With
four, the model still finds two leaders in one term without it (depth 41), so it stays.
