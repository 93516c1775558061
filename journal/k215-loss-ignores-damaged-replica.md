# K215: `accept-data-loss` lost the readable events of a damaged replica

Status: partly fixed

**Found** by a reader of the fix of [K44](k044-assert-leaves-one-copy.md). One node lagged, one disk was wiped, and the third node had one flipped bit. The command continued from the lagging replica, and lost 100 of 120 acknowledged events, in all 20 stores, in 2 of 2 runs.

**Cause.** A reset took one replica whole, and a damaged replica reports no log.

**Fix.** A damaged replica that has applied more than the source's log holds is a donor. The source copies each of its readable stores into the next generation and verifies it. It adds its own other stores, and the reset switches to that generation in its one write. So a restart before it changes nothing, and no push can precede the merge. A replica that differed from the majority is no donor.

**Rejected.** Continuing from the damaged replica would lose its damaged stores whole, although the lagging one has most of their events. An import after the reset would race with pushes and with the snapshot that replaces the donor.

**Tests.** `TestAcceptedLossKeepsTheReadableStoresOfAMoreRecentDamagedReplica` fails without the fix. `TestMergeTakesEachStoreFromTheMostRecentReplicaThatCanReadIt` and `TestDamagedReplicaIsADonorOnlyIfItIsAheadAndNotDiverged` cover the parts. The simulator does not merge. The script now loses 10 events: those of the damaged store and of its neighbor in key order.

Its check found [K245](k245-slow-donor-blocks-loss.md), [K246](k246-merge-skips-new-stores.md) and [K247](k247-damaged-source-outranks-donor.md).

**Open.** A store is taken whole, so its readable newer events are lost if it has damage anywhere. One flipped bit in a block of heads cost the newer events of 256 of 3,020 stores, and undid two deletions. `TestKnownBugAcceptedLossKeepsTheReadableEventsOfADamagedStore` shows the loss. By reading, also:
- New stores between two damaged blocks of heads can be skipped.
- Entries that the donor has stored but not applied are not merged.
- A replica whose applied index or membership is unreadable at its start is no donor.
- If every copy is damaged, they are not merged.

**Cost.** The command waits for a copy of the partition. After 10 s it asks to be repeated, and the copy continues. The source's Raft writes wait while it copies again the stores that no donor has supplied and that its unapplied entries change. A merge that is never used keeps its disk space until the next restart or snapshot.
