# K680: a backlog in many partitions never reaches a slow bucket

Status: fixed

**Found** by an independent tester of the archive's pacing.

**Symptom.** A node with 80 stores of 2 MB got an archive of 1 MB/s behind a buffering proxy. After 240 s the bucket had no pack. Version 0.4.0 stored 76 MB in 80 s. Three nodes on a link of 3 MB/s stored nothing in 80 s. The first upload after `init --from` stalled too, without a buffering proxy, because the sockets' send buffers held whole packs.

**Script.** `slow-bucket/concurrent-uploads-time-out`

**Cause.** With [pacing](push-pacing.md), a pack ends after its first extent, before it would need one of the few large buffers. Those no longer limit the concurrency, so all 32 upload slots send at once. A retry's timeout assumes 128 KiB/s for that request alone, but each gets a 32nd of the link. All time out, and the next attempts do the same. A failed upload also exempts its partition from the limit on pushes.

**Fix.** [The bytes in transit follow the duration of the writes](upload-order-and-push-shares.md), from 2 MiB on.

**Cost.** A node's first burst needs a few round trips to reach a fast bucket's bandwidth.

**Tests.** `TestBacklogOfManyPartitionsReachesASlowBucket`.
