# K450: the revival of one store cut its whole partition

Status: fixed

**Found** by an independent test of the archive, before its release. Unrelated stores answered `base_seq` with `cursor_required`.

**Cause.** A cut could be recorded only while the partition cut all stores.

**Fix.** A revival draws a new key without changing the mode, and records a cut for its own store when it ends. Recorded cuts now last until an operator lifts them.

**Test.** `TestBusyStoreIsDeletedAndRevivedWithoutALoss`.
