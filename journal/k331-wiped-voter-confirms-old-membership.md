# K331: a substituted voter and one empty disk acknowledge a second history

Status: fixed

**Found by** an independent tester of [K317](k317-unfinished-copy-refuses-assertion.md), by reading. The watermarks of [K133](k133-restart-waits-for-unrelated-node.md) caused it, and so reopened [K45](k045-assert-revives-old-history.md). It breaks B3 and O15.

**Steps.** Node 2 is excluded. Node 3 leads, loses contact for a second while it gets pushes, and is killed. After a true `assert-disk-current`, node 2 substitutes for it. Later, node 2 is down, the other voter loses its data directory, and node 3 returns. In two cases, those two then served the earlier history:

1. The other voter's watermark file was deleted in between, which the manual allows. 3 of 3 runs lost 32 to 49 acknowledged events.
2. Node 3 failed just after it had committed the end of a swap from node 1 to node 4, and node 4 is the voter that loses its disk. Node 1 is down too by then. 2 of 2 runs lost 2 and 5 events.

**Causes.** A node with an empty disk confirms the other voter's membership from its watermarks (`hasConfirmedMembership` in `internal/core/replication/watermarks.go`).

- The check compared only log indexes. Node 3's uncommitted entries reached beyond the index of the newest membership, so it seemed to know that one.
- The substitution's watermark guarded against that, but a new file lacks it, and only the leader of a substitution stored it. In case 2, that is node 1.

Case 2 did not show at first: until node 4 has a map in which the move has ended, it names the former holders, and node 3 waits for those.

**Fix.** The membership's watermark includes the term, and an entry beyond the committed membership must match both. Every running voter stores the substitution's watermark before the leader starts (`Resumption.Preparations`). That also covers a disk that is lost before the next periodic write.

**Not covered.** By reading, an old disk copy beside a new watermark file was still taken for intact once its group had three voters again. Since the fix of [K344](k344-exposed-copy-revives-old-history.md), it awaits the substitute.

**Tests.** `TestRecreatedWatermarksDoNotConfirmASubstitutedVoter` and `TestDestinationStoresTheWatermarkOfASubstitution` fail without the fix. Both cases held on real processes.

**Cost.** The watermark file and probe replies have one more field. During a joint configuration, the command writes the file on one more node.
