# K659: a LiveStore commit with an undefined property gives its author another state

Status: open

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** An event is a patch with a `Schema.optional` field, and its materializer merges it with `{ ...fields, ...patch }`. A device commits `{ technician: undefined }`. A second device syncs. The author has cleared the technician, and the second device has kept it. Neither reports an error, and a restart changes nothing.

**Script.** [`repro/sdk-changes/livestore-undefined-property-diverges`](../repro/sdk-changes/livestore-undefined-property-diverges/README.md)

**Cause** (at commit 10ed8b73). The check of K486 permits an undefined property (`sdk/livestore/src/json-args.ts:49`), but the author's materializer still gets the original args, and the others get them without that key. The fix did not cause this: by reading, 0.4.0 does the same. LiveStore's `insert` and `update` ignore such a property, and held.
