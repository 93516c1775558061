# K176: with four replicas, each restart needs another `assert-disk-current`
Status: partly fixed

**Found by** an independent tester of disks. Three of four nodes returned from a failure of all, and the command resumed them. After one of them restarted, no store accepted a push, in 3 of 3 runs. The manual promised that one run lasts.

**Cause.** An assertion lasts through the exclusion that follows it, and four voters exclude nobody. This is the case of [K20](k020-running-majority-waits.md) with two of five down.

**Rejected by reasoning.**
- Exclude one of four. Two of the remaining three would then commit, which is no majority of the replicas.
- Store the assertion. A later copy of the disk has it too, although the missing node may have returned and committed in between.

**A failed attempt, in `spec/recovery.pml`.** A restarted one of four voters skips one other.

| Variant | Result |
|---|---|
| One old or empty disk | No violation in 731,063 states |
| A second disk is lost after the first has caught up (`SECOND_LOSER`) | Two leaders in a term |
| The same, and each voter moves to a new term before it answers (`WITH_FENCING`) | Two leaders in a term |
| Both, but no voter is skipped | No violation in 850,331 states |

The skipped node campaigns in a term above the others'. It collects the vote of R before R loses its disk, and that of A after A has answered R. A then loses its disk, and the three others elect another leader in that term. No new term helps, because they do not know the skipped node's.

**Left to try.** Every vote and acknowledgement names the latest start of each peer that its sender knows, and a quorum omits the responses of earlier starts. That changes every response and needs new durable state. It was neither modelled nor implemented.

**Test.** `repro/replication/four-replicas-need-another-assertion` shows it.

**In 0.4.0.** New clusters have 1, 3 or 5 replicas, so this concerns clusters that were created with four, and those of five that have removed a node without a successor ([K596](k596-five-replicas-wait-after-removal.md)). The script is deleted, because it cannot create one with four.
