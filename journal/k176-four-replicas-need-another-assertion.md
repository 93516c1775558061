# K176: with four replicas, each restart needs another `assert-disk-current`
Status: open

**Found by** an independent tester of disks. Three of four nodes returned from a failure of all, and the command resumed them. After one of them restarted, no store accepted a push, in 3 of 3 runs. The manual promised that one run lasts.

**Cause.** An assertion lasts through the exclusion that follows it, and four voters exclude nobody. This is the case of [K20](k020-running-majority-waits.md) with two of five down.

**Options** (by reasoning; none was implemented).
- Exclude one of four. Two of the remaining three would then commit, which is no majority of the replicas.
- Store the assertion. A later copy of the disk has it too, although the missing node may have returned and committed in between.
- Skip one silent voter if the other two follow the same leader, and it is not the silent one. That is the fencing that K20 proposes. It needs a new field in the answers to probes, and a change of `spec/recovery.pml`.

**Test.** `repro/replication/four-replicas-need-another-assertion` shows it.
