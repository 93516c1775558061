# K312: a sealed block's URL gets 404 after a crash

Status: open

**Found** by a tester of the core, by reading the fix of K41. Three nodes were killed just after `next-block` had redirected to a permanent URL, and started again. That URL then got 404 `not_found` for up to 5.2 s (S13). The error is final for a client that resumes a download with `Range`. No event was lost.

**Cause.** The checkpoint that seals a block is not synced. After a crash the replicas apply its events again, and seal them at their next checkpoint, within 8 s. Until then `FindSealedBlock` finds nothing, and `serveSealedBlock` takes that for a cursor at which no block ends.

**Fix.** None was attempted. The boundaries of blocks are deterministic, so the node could answer 503 for a cursor in the unsealed tail, or build the block.

**Test.** `repro/serving/sealed-block-missing-after-kill`.
