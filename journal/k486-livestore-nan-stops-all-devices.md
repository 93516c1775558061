# K486: a LiveStore commit with NaN is pushed as null, which stops every device

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** An event has a field `Schema.Number`. A device commits it with `parseFloat("")`, which the schema accepts, and then another event. A second device syncs. The log has `null` in that field. The second device rejects it, and its store shuts down until an operator marks the event.

**Script.** `connectors/livestore-nan-stops-all-devices`, which the test has replaced. Its control: with 2.5, the second device gets both events. For the rerun, the script was changed to close a store whose commit has thrown; it still failed on 0.4.0.

**Cause,** at commit 2bc2600b. `encodePush` passes the args through `JSON.stringify`, and never checks that the result still satisfies the event's schema (`sdk/livestore/src/encoding.ts:41`). `Infinity`, `undefined` in an array, `Schema.DateFromSelf` and `Schema.Uint8ArrayFromSelf` had the same effect, also without a restart, and stopped the author too. LiveStore's own event log is JSON as well.

**Fix.** `store.commit` throws, before it has any effect, if JSON would change the encoded args (`json-args.ts`). The provider gets the store only after the app's `boot`, so the session's push repeats the check, and a failure there shuts the store down, as LiveStore does for args that its schema rejects. The first start on an older log renames a pending event as failed if its unchanged schema rejects the stored args, and rebuilds the state.

Checking only that the schema accepts the JSON was rejected: with `Schema.NullOr(Schema.Number)` or `Schema.Any`, the author's state would silently differ from the others'.

**Cost.** A commit encodes its args once more, and serializes them twice more. Apps that commit such values now get an error, also for client-only events, which the local log stores in the same way.

**Test.** The tests of `sdk/livestore/test/args.test.ts` failed without the fix.
