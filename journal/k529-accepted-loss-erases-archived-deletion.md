# K529: an accepted loss erased a deletion from the archive

Status: fixed

**Found** by an independent tester of the archive. `lineal restore` then completed the deleted store and exited 0.

**Script.** `archive/accepted-loss-erases-archived-deletion`

**Cause.** In a new epoch, the uploader took any open store for a revived one.

**Fix.** The archive keeps the deletion until the store is revived or gets a new event, so the restore lists a conflict. It purges nothing that the cluster serves. See [purges](purge-conditions.md).

**Cost.** A few bytes in each archived head.

**Test.** `TestAcceptedLossKeepsADeletionUntilANewEvent`
