# K215: `accept-data-loss` lost the readable events of a damaged replica

Status: fixed

**Found** by a reader of the fix of [K44](k044-assert-leaves-one-copy.md). One node lagged, one disk was wiped, and the third node had one flipped bit. The command continued from the lagging replica, and lost 100 of 120 acknowledged events, in all 20 stores, in 2 of 2 runs.

**Cause.** A reset took one replica whole, and a damaged replica reports no log.

**First fix.** A damaged replica that has applied more than the source's log holds is a donor. The source copies each of its readable stores into the next generation and verifies it. It adds its own other stores, and the reset switches to that generation in its one write. So a restart before it changes nothing, and no push can precede the merge. A replica that differed from the majority is no donor.

**Rejected.** Continuing from the damaged replica would lose its damaged stores whole, although the lagging one has most of their events. An import after the reset would race with pushes and with the snapshot that replaces the donor.

Its check found [K245](k245-slow-donor-blocks-loss.md), [K246](k246-merge-skips-new-stores.md) and [K247](k247-damaged-source-outranks-donor.md).

**What remained.** A store was taken whole, so its readable newer events were lost if it had damage anywhere. One flipped bit in a block of heads cost the newer events of 256 of 3,020 stores, and undid two deletions. Entries that the donor had stored but not applied were lost too, and a replica with an unreadable applied index was no donor.

**Second fix.** The merge works on events:
- A store that is not intact on the most recent replica is rebuilt by the ordinary `Apply`, from the segments of all replicas. The hash chain admits only events that continue its log. Its head and indexes are derived, so their damage costs nothing.
- Stores are also listed by their segments and tombstones, on both sides of any damage.
- A deletion with an unreadable head is recognized by the absence of keys that an older replica of the same epoch has.
- The Raft logs are replayed, the source's too. So the reset's write copies nothing, and every write of a merge has the check of free space of [K274](k274-merge-fills-disk.md).
- A damaged replica is ranked by the end of its log. Several damaged copies are merged on an empty replica. A single one applies its readable entries in place.

**Tests.** `TestAcceptedLossKeepsTheReadableStoresOfAMoreRecentDamagedReplica` and `TestAcceptedLossMergesTwoDamagedReplicasOnAnEmptyOne` fail without it. `TestMergeLosesNothingToAnyDamagedKeyOfAStateMachine` damages each key in turn, and the other tests of `internal/storage/merge_test.go` cover the parts. The simulator merges too.

**Rerun.** On real processes, with a flipped bit among the heads, the loss fell from 336 of 3,120 events to none. With one in a segment and a killed donor, it fell from 10 of 120 events and a deletion to none. Five kills during the command lost nothing. With the same event damaged on both replicas, only that store lost events.

**Limits** (by reading).
- A log has no gaps, so the events after one that no replica can read are lost.
- A deletion is undone if its head, its entry and the ranges of all its former keys are unreadable.
- If every node of a partition has a damaged replica, the most recent one is kept without a merge.
- A node whose database does not open is no donor.

**Cost.** The command waits for a copy of the partition. After 10 s it asks to be repeated, and the copy continues. A merge that is never used keeps its disk space until the next restart or snapshot.
