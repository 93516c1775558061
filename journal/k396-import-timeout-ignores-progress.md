# K396: an import that makes progress fails at its second interruption

Status: fixed

**Found** by an independent tester, by reading, and shown in 2 of 2 runs and with 0.2.0. Over a slow link, `lineal import` ended with "no progress" at the second restart of its node, although each restart took under 1 s (O5).

**Cause.** Only a whole request of 16 MiB counted as progress. Each attempt also sent the stored blocks again.

**Fix.** The importer polls the store's head during a request. Blocks up to that head restart the retry timeout, and the next attempt omits them. The last block is always sent, so the node still compares the hash of the whole input. A read of the head before each retry was rejected: behind a round robin over two nodes, it would send every upload to the same one.

**Tests.** `TestInterruptedImportResumesWhileTheHeadAdvances` fails without the fix. `TestInterruptedImportFailsOnceTheHeadStops` covers the opposite.

**Rerun.** `repro/replication/import-timeout-ignores-progress` held with and without its control.

**Cost and limits.** One read of the head about every 1.5 s during a long request. A node receives up to nine blocks, about 2 MiB, before it stores the first, so a shorter attempt makes no progress.
