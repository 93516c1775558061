# K486: a LiveStore commit with NaN is pushed as null, which stops every device

Status: open

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** An event has a field `Schema.Number`. A device commits it with `parseFloat("")`, which the schema accepts, and then another event. A second device syncs. The log has `null` in that field. The second device rejects it, and its store shuts down until an operator marks the event.

**Script.** `repro/connectors/livestore-nan-stops-all-devices`. With 2.5, the second device gets both events.

**Cause.** `encodePush` passes the args through `JSON.stringify`, and never checks that the result still satisfies the event's schema (`sdk/livestore/src/encoding.ts:41`). `Infinity`, `undefined` in an array, `Schema.DateFromSelf` and `Schema.Uint8ArrayFromSelf` had the same effect, also without a restart, and stopped the author too. LiveStore's own event log is JSON as well.
