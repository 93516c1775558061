# K488: a takeover purges a revived store because of an old deletion marker

Status: fixed

**Found** by an independent tester of the operator's tools.

**Symptom.** A backup has a store as deleted, which was revived and written afterwards. A new cluster starts from that backup and takes the archive over. The archive then marks the store as deleted, `lineal restore URL` exits 0 without naming it, and the purge removes all 200 acknowledged events.

**Cause.** `upload.addStore` applies a deletion to an archived head of another epoch without a comparison, and `checkNotBehind` skips deleted stores. A marker does not say which deletion it stands for. By reading, `accept-data-loss` on a disk from before the revival has the same effect.

**Fix.** The archive applies a deletion only if the cluster has had the store open since its last restore, accepted loss or takeover, or if an operator has confirmed it since, with `delete-store` or with `--deleted-stores` at the takeover. Otherwise the store stays, and the status names it. See [purges](purge-conditions.md).

**Cost.** A deletion that was not uploaded before such an event must be repeated after a revival.

**Script.** `restore/takeover-purges-revived-store`

**Test.** `TestDeletionFromAnotherHistoryNeedsAConfirmation`
