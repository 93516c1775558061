# K335: snapshots to a node without room were repeated without a backoff

Status: fixed

**Found** in the rerun of [K302](k302-refill-overflows-disk.md). A node whose volume was too small refused and logged about 48 snapshots a second with 24 partitions. Each attempt read and sent up to 4 MiB.

**Cause.** After a refusal, Raft asks for another snapshot at the follower's next response.

**Fix.** If the receiver failed to write a chunk, the leader delays that follower's next snapshot. The delay doubles up to 30 s. Only such a refusal has a chunk count, so the protocol is unchanged. Other refusals, such as for lack of a free slot, are retried as before.

**Test.** `TestSnapshotsToAFullDiskBackOff` counted 1,092 attempts in 2 simulated minutes before the fix, and allows fewer than 20. It was not rerun on a real full volume.

**Cost.** After space is freed, a refill can start up to 30 s later. A new leader starts without a delay.
