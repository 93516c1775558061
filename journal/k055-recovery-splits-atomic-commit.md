# K55: a recovery commits part of an atomic commit

Status: fixed

An independent tester of recovery found it: after a reinstallation and a restore, `debit` was confirmed and `credit` dropped.

**Cause.** The log has no mark of an atomic commit. A storage that read its client's events from the log kept them without a group, and its recovery replayed each alone.

**Fix.** The event IDs carry the boundaries, in both SDKs. From a store's first atomic commit on, its counters exceed 10^9, and a skipped counter ends a run. A run consists of whole commits within the limits of one atomic commit. A storage groups the events that it has not committed itself by run.

| Rejected option | Reason |
|---|---|
| Group all consecutive own events | One conflict would drop up to 255 independent events, also in apps without atomic commits. |
| A run for every commit | Each lengthens the cursors of pending streams, so a large backlog would cost quadratic time. Only the commits before 8 pending events have one each. |
| A mark in the record | It changes the hashes, and the format that released devices read. |

**What remains.** Atomic commits that an SDK of 0.2.0 has made have no such IDs, and nothing else tells them from independent events. They stay atomic only in a recovery from the storage that committed them. `TestKnownBugNewStorageKeepsAnAtomicCommitOfAReleasedSDK` shows that.

**Test.** `TestNewStorageRecoversTheCommitsOfItsClientSeparately`, `TestNewStorageSplitsNoAtomicCommitOfABacklog` and "a new storage of the same client" failed without the fix. The original script and its control hold. `TestRecoveryReportsWhatItCannotRecover` has 16 more bytes of `RecoverySize` for its two longer IDs, and the same counts.

**Cost.** After a store's first atomic commit, its IDs have up to 9 more bytes. In a recovery from another storage, the commits of a backlog that share a run have one outcome.

**Fix in 0.4.0.** [New IDs](event-id-boundaries.md) show that they mark their boundaries, and consecutive unmarked events recover as one commit. An unmarked run of more than 256 events or 1 MiB is still cut at that limit.
