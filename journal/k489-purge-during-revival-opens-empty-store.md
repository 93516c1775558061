# K489: a purge during `restore --store` reopens the store empty

Status: open

**Found** by an independent tester of the operator's tools.

**Symptom.** The grace period ends after the command has verified the store, and before the revival begins. The command fails and advises a rerun, which exits 0 and opens the store with no event. A push then gets `seq` 1, and a backup can no longer restore the store.

**Cause.** `RestoreStore` begins the revival before it reads the archive again. The uploader takes the half-revived store for a live one and clears the deletion time of its purged head, so the rerun finds a live store with no event.

**Script.** [`repro/restore/purge-during-revival-opens-empty-store`](../repro/restore/purge-during-revival-opens-empty-store/README.md)
