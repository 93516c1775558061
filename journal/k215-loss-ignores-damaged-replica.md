# K215: `accept-data-loss` lost the readable events of a damaged replica

Status: partly fixed

**Found** by a reader of the fix of [K44](k044-assert-leaves-one-copy.md). One node lagged, one disk was wiped, and the third node had one flipped bit. The command continued from the lagging replica, and lost 100 of 120 acknowledged events, in all 20 stores, in 2 of 2 runs.

**Cause.** A reset took one replica whole, and a damaged replica reports no log.

**Fix.** A damaged replica that has applied more than the source's log holds is a donor. The source copies each of its readable stores into the next generation and verifies it. The reset adds the source's other stores, and switches to that generation in its one write. So a restart before it changes nothing, and no push can precede the merge. A replica that differed from the majority is no donor.

**Rejected.** Continuing from the damaged replica would lose its damaged stores whole, although the lagging one has most of their events. An import after the reset would race with pushes and with the snapshot that replaces the donor.

**Tests.** `TestAcceptedLossKeepsTheReadableStoresOfAMoreRecentDamagedReplica` fails without the fix. `TestMergeTakesEachStoreFromTheMostRecentReplicaThatCanReadIt` and `TestDamagedReplicaIsADonorOnlyIfItIsAheadAndNotDiverged` cover the parts. The simulator does not merge. The script now loses 10 events: those of the damaged store and of its neighbor in key order.

**Open** (by reading).
- A store is taken whole, so its readable newer events are lost if it has damage anywhere.
- Entries that the donor has stored but not applied are not merged.
- A replica whose applied index or membership is unreadable at its start is no donor.
- If every copy is damaged, they are not merged.

**Cost.** The command waits for a copy of the partition. After 10 s it asks to be repeated, and the copy continues. The source's Raft writes wait while it copies the stores that no donor has supplied. A merge that is never used keeps its disk space until the next restart or snapshot.
