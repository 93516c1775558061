# K485: a restart turns a pending LiveStore event's null args into {}, which stops every device

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** An event type has the schema `Schema.NullOr(Schema.String)`. An offline device commits it with `null`, shuts down cleanly, and starts online. A second device syncs. The log has `{}`. The second device's schema rejects that, so its store shuts down.

**Script.** `connectors/livestore-null-args-become-object`, which the test has replaced. Its control: with a string, both have the committed value.

**Cause,** at commit 2bc2600b. LiveStore's event log stores `args ?? {}` (`@livestore/common`, `leader-thread/eventlog.ts:248`). The provider knows of that for comparisons (`sdk/livestore/src/local-log.ts:48`), but pushes what a restart has read back (`confirmations.ts`, `selectSyncedEvents`). Without the restart, `null` is pushed. By reading, pulled events with `null` are stored as `{}` too, so a rebuild fails on them.

**Fix.** The leader corrects the row to `null` in the transaction that stores the event, whether it is pulled or its own. The first start on an older log does so for the types whose unchanged schema accepts `null` and rejects `{}`. For a schema that accepts both, the old value is unknown and stays `{}`. JSON has no `undefined`, so [K486](k486-livestore-nan-stops-all-devices.md)'s check refuses such args unless the schema is `Schema.Void`.

Refusing `null` too would have broken valid apps, and would not cover the events of other writers.

**Cost.** One more statement for an event with `null` args.

**Test.** "null args survive a restart and a change of tables" and "pending args that 0.4.0 has changed are restored or pushed as failed" in `sdk/livestore/test/args.test.ts` failed without the fix.
