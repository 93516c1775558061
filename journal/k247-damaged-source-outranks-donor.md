# K247: of two damaged replicas, `accept-data-loss` kept the older one

Status: fixed

**Found** by a tester of the fix of [K215](k215-loss-ignores-damaged-replica.md). One disk was wiped. The other two had a flipped bit in the same store, and the lagging node had not read its own yet. The partition continued from the lagging replica and lost 90 of 120 acknowledged events, in 18 intact stores, in one run before that fix and one after it.

**Cause.** The lagging replica looked intact and became the source. It found its damage after the reset had given it the index of the new epoch, so the next reset took it for the most recent damaged copy.

**Fix.** The source stages its own stores before the reset, and so finds its damage under its true index. The reset copies only the stores that have changed since.

**Test.** `TestAcceptedLossKeepsTheMoreRecentReplicaIfTheMergeFindsItsSourceDamaged` fails without the fix. The script now loses no event of those 18 stores. Two stores are unreadable, as before. Its control, with an intact source, merges as before.

**Since the second fix of K215,** the merge treats the source like a donor, and reads its result back before the reset.
