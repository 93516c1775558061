# K485: a restart turns a pending LiveStore event's null args into {}, which stops every device

Status: open

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** An event type has the schema `Schema.NullOr(Schema.String)`. An offline device commits it with `null`, shuts down cleanly, and starts online. A second device syncs. The log has `{}`. The second device's schema rejects that, so its store shuts down.

**Script.** `repro/connectors/livestore-null-args-become-object`. With a string, both have the committed value.

**Cause.** LiveStore's event log stores `args ?? {}` (`@livestore/common`, `leader-thread/eventlog.ts:248`). The provider knows of that for comparisons (`sdk/livestore/src/local-log.ts:48`), but pushes what a restart has read back (`confirmations.ts`, `selectSyncedEvents`). Without the restart, `null` is pushed. By reading, pulled events with `null` are stored as `{}` too, so a rebuild fails on them.
