# K619: pushes could outrun a slow bucket

Status: partly fixed

**Found** while fixing [K581](k581-overload-outruns-archive.md).

**Symptom.** The archive lacked ever more if the bucket needed much more than 4 s for 32 MiB, if many stores together exceeded its bandwidth, or during an import. With a bucket of 2 MB/s, it lacked 63 s after 70 s of load.

**Cause.** K581's limit expired after 4 s, began only after a full upload of one partition, and exempted imports and pushes of up to 16 KiB in flight.

**Fix.** [Pushes and imports get the rate that the bucket has demonstrated](push-pacing.md). An import repeats a refused block and those behind it.

**Not covered.** What is pushed before the bucket has shown that it is slow, or slower than before. The journal entry shows why no design can limit that, and measures it.

**Cost.** Stores that outrun the bucket get its rate, imports and restores included, and some of their HTTP pushes get 503 after 5 s. During the catch-up after an outage they get half of it. A new leader's first uploads start after 1, 4 and 16 MiB, which can add a few requests.

**Tests.** `TestPushesCannotOutrunASlowArchive` and `TestImportCannotOutrunTheArchive` were the expected failures. `backpressure_test.go` has the others, and `TestImportContinuesAfterARepeatedBlock` the import's window. `TestSmallPushesCannotOutrunTheArchive` replaces the test of the exemption.

**Expected failure.** `TestKnownBugSuddenLoadOutrunsABucketOfUnknownBandwidth`, with 60 times the bandwidth. Its former load of 20 times [now keeps the bound](upload-order-and-push-shares.md).
