# K421: a `close` in a subscriber keeps a recovery from marking the old storage

Status: fixed

**Found** by an independent tester of the clients, in Node.js.

**Symptom.** An app's `subscribe` listener sees `history_mismatch`, closes the store and then takes the recovery snapshot. The old storage stays unmarked, so [K111](k111-recovery-reproduces-old-history.md) returns: the recovery reproduces the lost history, the old storage is `live` at the next start, and a commit of the recovered storage is in neither view nor log. That showed in 6 of 6 runs.

**Cause.** `Syncer.#recordFailure` publishes the error, through `#detachConnection`, before it calls `onFatalError`. The listener's `close` comes between the two, so the stop reason and `lastError` are `closed`. `abandonStorage` writes the mark only if `lastError` is `history_mismatch`.

**Fix.** The syncer no longer publishes `history_mismatch` or `store_deleted` itself. The status gets them only as the reason for the stop.

**Test.** "A recovery stops an old storage that a subscriber has closed at the mismatch" in `sdk/client/test/recovery.test.ts`, which fails without the fix.
