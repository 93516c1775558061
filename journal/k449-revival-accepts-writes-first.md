# K449: a revived store accepted a push before it had its history

Status: fixed

**Found** by an independent test of the archive, before its release. A backend that retried after 410 got seq 1 during `restore --store`, which then failed on every run.

**Cause.** The revival made the store empty and open, on the wrong guess that no client writes to a deleted store.

**Fix.** A revived store has a phase in which it counts as deleted for all but the restore. The command ends that phase after the last page, so an interrupted one leaves the store closed, and can be repeated.

**Test.** `TestBusyStoreIsDeletedAndRevivedWithoutALoss`.
