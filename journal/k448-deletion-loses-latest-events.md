# K448: a store that was deleted under load was revived without its last events

Status: fixed

**Found** by an independent test of the archive, before its release. Four writers pushed during `delete-store`. The revived store had 1,734 of 1,744 acknowledged events.

**Cause.** The command uploaded the store and then deleted it. What committed in between was in neither place.

**Fix.** The deletion first gives the store a replicated phase, in which the leader refuses pushes with 503 and proposes no queued commit. Then it uploads and deletes. A deletion that requires an unchanged head would never end on a busy store. Keeping a view of the deleted store for the uploader would lose the events in a change of leadership, without a report.

**Test.** `TestBusyStoreIsDeletedAndRevivedWithoutALoss`.
