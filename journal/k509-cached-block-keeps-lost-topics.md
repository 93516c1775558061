# K509: a cached block kept lost topics and commit times

Status: fixed

**Found** by an independent tester of reads.

**Symptom.** After a revival, the same events were pushed with another topic. A node gave them to a token for the former topic. Script: `serving/cached-block-keeps-lost-topics`.

**Cause.** The cache of decompressed blocks was keyed by cursors, whose hashes cover neither topics nor times. So were the shared response bodies, the text of streams, the streams that nodes exchange, the manifests of view snapshots and the cacheable URL of a sealed block.

**Fix.** Each has [the generation](store-generation.md). A manifest of 0.4.0 has none, and is checked only by its cursor until the next publication.

**Test.** `TestReadsAndCachesKeepGenerationsApart` in `internal/server/logread`, and `TestManifestBelongsToItsGeneration` in `internal/server/snapshotstore`.
