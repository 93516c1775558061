# K421: a `close` in a subscriber keeps a recovery from marking the old storage

Status: open

**Found** by an independent tester of the clients, in Node.js.

**Symptom.** An app's `subscribe` listener sees `history_mismatch`, closes the store and then takes the recovery snapshot. The old storage stays unmarked, so [K111](k111-recovery-reproduces-old-history.md) returns: the recovery reproduces the lost history, the old storage is `live` at the next start, and a commit of the recovered storage is in neither view nor log. That showed in 6 of 6 runs.

**Cause.** `Syncer.#recordFailure` publishes the error, through `#detachConnection`, before it calls `onFatalError`. The listener's `close` comes between the two, so the stop reason and `lastError` are `closed`. `abandonStorage` writes the mark only if `lastError` is `history_mismatch`.

**Test.** `repro/sdk/close-in-subscriber-skips-recovery-mark` is expected to fail, and its control holds.
