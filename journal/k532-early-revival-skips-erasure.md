# K532: a revival just after a deletion cancelled the erasure

Status: fixed

**Found** by an independent tester who followed leads from a reading of the code. A table still had a removed payload after 150 s, with `lineal_pending_erasures` at 0.

**Script.** `leads/early-revival-skips-erasure`

**Cause.** The eraser deletes a store's key ranges again before it compacts them. It could not do so for a revived store, and dropped the marker.

**Fix.** It deletes the two impossible keys around each range instead, which makes the compaction rewrite the same files.

**Cost.** The revived store's files are rewritten once.

**Test.** `TestRevivalCancelsNoErasure`. Four attempts to show the bug in a small Pebble database failed, because other compactions removed the payload, so the test also checks the requested ranges.
