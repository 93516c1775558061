# K659: a LiveStore commit with an undefined property gives its author another state

Status: fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** An event is a patch with a `Schema.optional` field, and its materializer merges it with `{ ...fields, ...patch }`. A device commits `{ technician: undefined }`. A second device syncs. The author has cleared the technician, and the second device has kept it. Neither reports an error, and a restart changes nothing.

**Script.** `sdk-changes/livestore-undefined-property-diverges`, which the tests have replaced. It held after the fix, with and without its control.

**Cause** (at commit 10ed8b73). The check of K486 permits an undefined property (`sdk/livestore/src/json-args.ts:49`), but the author's materializer still gets the original args, and the others get them without that key. The fix did not cause this: by reading, 0.4.0 does the same. LiveStore's `insert` and `update` ignore such a property, and held.

**Fix.** The session replaces a commit's encoded args with their JSON round trip before it materializes them (`guardCommits`). Refusing such a property would have broken apps that pass an optional field as `undefined`.

**During `boot`.** The provider got the store only after `boot`, so a commit there still gave its author the original args. Normalizing them in the session's push was tried. It corrected the stored state with `NODE_ENV=production`, but the session's state has already changed by then. Without that setting, under which LiveStore compares the statements of the session and the leader, the event was not confirmed. It was not kept. The provider now wraps the base class of `Store`, and installs `guardCommits` when the constructor assigns the store's internals. Those are a class field, so that takes a proxy of each store. At first the check was not installed with it ([K675](k675-livestore-boot-commit-changes-args.md)).

**Cost.** A commit serializes and parses its args once more. A state that has already diverged stays so until it is rebuilt.

**Test.** "the author's materializer does not get a property that is undefined" in `sdk/livestore/test/args.test.ts` failed without the fix. The test after it covers `boot`, and was an expected failure.
