# K334: the scan missed a damaged block that was in the block cache

Status: fixed

**Found** by a tester of the core. A bit was flipped in the first block of a table on a running node. The scan a minute after the start reported nothing (R8), in 2 of 2 further runs. The damage would have shown only at the next start.

**Cause.** The scan read keys through Pebble, which answers from its block cache and its open files.

**Fix.** After the keys, the scan opens each table by its path and checks all its blocks, at the same pace (`VerifyTables`). That also finds a table that was deleted while it was open.

**Not covered.** These reads still use the operating system's page cache. The contents of the `MANIFEST` ([K353](k353-deleted-manifest-goes-unnoticed.md)) and of the write-ahead log are checked only at a start.

**Test.** `TestVerifyTablesFindsDamageOfACachedBlock`, `TestVerifyTablesFindsADeletedOpenTable` and `TestVerifyTablesReportsNoDamageAfterACompactionOrCancellation`. On real processes, the flipped bit is now reported.

**Cost.** Each scan reads the tables once more.
