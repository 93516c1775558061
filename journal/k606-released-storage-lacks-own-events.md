# K606: a recovery neither pushes nor counts own events that an earlier release did not keep

Status: fixed

**Found** by reading, in the work on [K487](k487-snapshot-hides-lost-own-events.md).

**Symptom.** A storage of 0.1.0 has no own log, so an upgrade takes the own events from the retained 1 MiB. A storage of 0.2.0 to 0.4.0 lacks those that a snapshot has skipped. If a restore later loses such events, `unrecoverableCount` omits them.

**Fix.** Such a storage asks `event-count` when it is first live, and [reads the missing events](own-event-backfill.md).

**Limits.** The storage has no trace of them, so a restore before that sync leaves nothing to count. A device with topics asks only once it follows the whole store.

**Cost.** One request for each old storage. If events are missing, it reads up to `recoverySize` of its own, including those that it holds.

**Tests.** `TestReleasedStorageRecoversOwnEventsBeforeItsRetainedLog`, which was the expected failure, and "a storage of the first release reads its own events that precede the retained ones".
