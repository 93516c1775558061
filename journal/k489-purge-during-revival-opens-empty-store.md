# K489: a purge during `restore --store` reopens the store empty

Status: fixed

**Found** by an independent tester of the operator's tools.

**Symptom.** The grace period ends after the command has verified the store, and before the revival begins. The command fails and advises a rerun, which exits 0 and opens the store with no event. A push then gets `seq` 1, and a backup can no longer restore the store.

**Cause.** `RestoreStore` begins the revival before it reads the archive again. The uploader takes the half-revived store for a live one and clears the deletion time of its purged head, so the rerun finds a live store with no event.

**Fix.** That of [K530](k530-interrupted-revival-is-never-purged.md). The purged head stays deleted, so the rerun fails, and a backup can still restore the store.

**Script.** `restore/purge-during-revival-opens-empty-store`

**Test.** `TestUnfinishedRevivalStaysDeleted`
