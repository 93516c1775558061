# K658: the upgrade from 0.4.0 turns a correct LiveStore state into a wrong one

Status: fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A Node.js device with the provider of 0.4.0 has pulled an event whose args are `null`, and has the right state. The event's schema is `Schema.NullOr` of a struct with an optional field. The device starts with the current provider and the same app. The materializer gets `{}`, and the state differs from a new device's, without an error. In a separate run, the struct had a required field and the app had since added an optional one. The upgrade then removed the event from the state, with `the state lacks event 1`, although a new device applies it.

**Script.** `sdk-changes/livestore-upgrade-corrupts-null-args`, which the tests have replaced. It held after the fix, with and without its control.

**Cause** (commit 18ec784f). The fix of K493 rebuilds every state of 0.4.0 at the first start (`sdk/livestore/src/rebuild.ts:60`), from a local log that has `{}` for `null`. The fix of K485 corrects only the rows whose schema rejects `{}` and has an unchanged hash (`json-args.ts:62`). The server has the right args. 0.4.0 keeps the right state until the tables change.

**Fix.** The first start on a log of 0.4.0 keeps the state if a confirmed event still has `{}` after K485's correction, and its schema accepts `null` (`listAmbiguousSeqs`). Other states are rebuilt as before. Removing that rebuild altogether would have kept every state that K493 has damaged. Pending events do not count, because they are pushed with the args of the local log.

**The log.** It kept its `{}`, so a later rebuild gave a wrong state, as in 0.4.0 ([K485](k485-livestore-null-args-become-object.md)), and a state that 0.4.0 had left without an event stayed so ([K493](k493-livestore-reverted-tables-lack-event.md)). Beside its first pull, the leader now reads these args from the server (`repairNullArgs`), and the next start rebuilds the state.

**Limit.** A start must work offline. If the upgrade also changes the tables, LiveStore builds the state from the `{}` before that read. The state is then wrong until the next start, and `onError` says so once the args have arrived.

**Cost.** One more scan of the local log at the first start. Such a device downloads the log between its first and its last ambiguous event, and rebuilds once. An event without args also counts as ambiguous.

**Test.** Both cases of "the upgrade from 0.4.0 keeps the state of null args …" in `sdk/livestore/test/args.test.ts` failed without the fix. "null args of 0.4.0 are read from the server" covers the log. The test after it checks that other states are still rebuilt.
