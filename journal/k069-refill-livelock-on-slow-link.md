# K69: the refill of an empty disk never ended at 20 Mbit/s

Status: fixed

**Found** by an independent tester of replication. After 91 s the link had carried 216 MiB, and at most one of four partitions had arrived.

**Cause.** A transfer sent its whole window again after each second without an acknowledgement, and both ends gave it up after 10 s, or after 1 s without contact.

**Fix.** The receiver acknowledges the bulk envelopes, and a chunk is repeated only once a later envelope has arrived without it. The bulk connection has a [send window](k127-log-catch-up-collapses-on-slow-link.md), so status calls do not wait behind 16 MiB. A waiting transfer renews the receiver's timeout over the live connection. It ends after 3 s without contact, or 120 s without a complete bulk envelope. A change of leader still starts it again.

**Test.** `TestReturningNodeCatchesUpAtTheRateOfItsLink` and `TestSnapshotOutlastsSlowChunksAndABriefCut` failed before the fix.

**Rerun.** The script held with and without its control. The snapshots have 96 MiB in both, which took 41 s, the link's rate. `/readyz` answered 503 until the end, and a status took at most 0.7 s.

**Cost.** A lost chunk is repeated after 2 s instead of 1 s. A dead receiver holds its snapshot slots 2 s longer.
