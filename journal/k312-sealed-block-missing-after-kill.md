# K312: a sealed block's URL gets 404 after a crash

Status: fixed

**Found** by a tester of the core, by reading the fix of K41. Three nodes were killed just after `next-block` had redirected to a permanent URL, and started again. That URL then got 404 `not_found` for up to 5.2 s (S13). The error is final for a client that resumes a download with `Range`. No event was lost.

**Cause.** The checkpoint that seals a block is not synced. After a crash the replicas apply its events again, and seal them at their next checkpoint, within 8 s. Until then `FindSealedBlock` finds nothing, and `serveSealedBlock` takes that for a cursor at which no block ends.

**Fix.** The boundaries of blocks depend only on the log. A replica that is asked for a complete block that it has not sealed builds it from the tail, without storing it (`ReadSealedBlock`).

**Rejected.** A sync before the redirect does not help if the only replica that has sealed the block is lost. A 503 for every cursor in the tail would make clients retry a wrong URL for ever.

**Test.** `TestCompleteBlockHasItsPermanentURLBeforeAnyReplicaSealsIt` failed before the fix, on a node with a replica and on one without. `TestReadSealedBlockMatchesLaterSealing` compares the bytes with those that maintenance stores. The script held with and without its control, and is deleted.

**Cost.** Such a request compresses one block. The peers' `ReadBlocks` has the new field `should_seal`, which nodes of 0.2.0 ignore.
