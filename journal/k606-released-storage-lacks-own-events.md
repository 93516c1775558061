# K606: a recovery neither pushes nor counts own events that an earlier release did not keep

Status: open

**Found** by reading, in the work on [K487](k487-snapshot-hides-lost-own-events.md).

**Symptom.** A storage of 0.1.0 has no own log, so an upgrade takes the own events from the retained 1 MiB. A storage of 0.2.0 to 0.4.0 lacks those that a snapshot has skipped. If a restore later loses such events, `unrecoverableCount` omits them.

**Why it is open.** The storage has no trace of them, so a restore before its next sync leaves nothing to count. After that sync a fix is possible, but was not built. It would ask `event-count` once for each old storage, and read the missing events backward. That needs a stored mark, and an own log that grows at its start, while both SDKs and the other tabs only append. Counting every `seq` of the gap instead would report other clients' events as lost.

Only a restore from a backup that precedes the upgrade can lose these events.

**Test.** `TestKnownBugReleasedStorageCountsOwnEventsBeforeItsRetainedLog`, an expected failure.
