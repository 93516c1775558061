# K520: `delete-store` destroyed events that the archive lacked (N5)

Status: fixed

**Found** by an independent tester who adopted Lineal for an app. During an outage of the archive, 1 of 10 events stayed restorable, and the command exited 0. After a large import, a working archive lacked 76,492.

**Script.** `adoption/delete-store-loses-unarchived-events`

**Cause.** The upload had a fixed timeout of 2 s, and its failure was only a warning.

**Fix.** The deletion waits while the upload progresses. If that fails, it opens the store again and is refused, unless the operator passes `--without-copy`. A node without `--archive` does the same if a replica of the store has one. See [conditional deletions](conditional-deletion.md).

**Cost.** A deletion takes as long as its upload, and needs the flag during an outage. The store refuses pushes for about 2 s before a refusal, or for about a minute if the bucket is silent (62 s in three runs on a busy machine).

**Test.** `TestDeletionWithoutACopyNeedsConsent` and `TestNodeWithoutAnArchiveUploadsADeletedStore`. `TestBusyStoreIsDeletedAndRevivedWithoutALoss` no longer skips itself.
