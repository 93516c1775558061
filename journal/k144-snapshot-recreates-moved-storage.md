# K144: a recovery snapshot of a closed store created its moved file again, and the recovery lost every event

Status: fixed

An independent tester of the SDKs found it. A TypeScript app closed its store, took the snapshot, renamed the file and recovered at the original path. Neither its acknowledged nor its pending event reached the log or got an outcome. The fix of [K111](k111-recovery-reproduces-old-history.md) caused it, and no release had it.

**Cause.** The mark of a closed storage is written after `getRecoverySnapshot` has returned, and opening the storage for it created an empty one. `openStore` then found an existing storage, which ignores `start`.

**Fix.** `StorageBackend.open` fails for a new storage unless it gets initial rows, and the mark passes none. Go already checked that the file exists.

Refusing a recovery snapshot for an existing storage without a recovery was rejected: by reading, a storage that 0.1.0 has recovered is such a storage. [K183](k183-existing-storage-ignores-snapshot.md) refuses it for the storages that later releases create.

**Test.** "the snapshot of a closed store does not create its moved file (driver) again" and, in the browsers, "its deleted database" failed without the fix. The script and its control hold.

**Cost.** None. As in Go, a file that is moved before the mark is written stays unmarked.
