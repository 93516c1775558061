# K658: the upgrade from 0.4.0 turns a correct LiveStore state into a wrong one

Status: open

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A Node.js device with the provider of 0.4.0 has pulled an event whose args are `null`, and has the right state. The event's schema is `Schema.NullOr` of a struct with an optional field. The device starts with the current provider and the same app. The materializer gets `{}`, and the state differs from a new device's, without an error. In a separate run, the struct had a required field and the app had since added an optional one. The upgrade then removed the event from the state, with `the state lacks event 1`, although a new device applies it.

**Script.** `sdk-changes/livestore-upgrade-corrupts-null-args`, which the tests have replaced. It held after the fix, with and without its control.

**Cause** (commit 18ec784f). The fix of K493 rebuilds every state of 0.4.0 at the first start (`sdk/livestore/src/rebuild.ts:60`), from a local log that has `{}` for `null`. The fix of K485 corrects only the rows whose schema rejects `{}` and has an unchanged hash (`json-args.ts:62`). The server has the right args. 0.4.0 keeps the right state until the tables change.

**Fix of the upgrade.** The first start on a log of 0.4.0 keeps the state if a confirmed or client-only event still has `{}` after K485's correction, and its schema accepts `null` and is not `Schema.Void` (`listAmbiguousNames`). Other states are rebuilt as before. Removing that rebuild altogether would have kept every state that K493 has damaged. Pending synced events do not count, because they are pushed with the args of the local log.

**Open.** Such a log keeps its `{}`, so a rebuild for another cause, such as a new table, gives a wrong state, as in 0.4.0 ([K485](k485-livestore-null-args-become-object.md)). `onError` gets `storage` at each such rebuild, also if the `{}` was right. The device also keeps a state that 0.4.0 has left without an event ([K493](k493-livestore-reverted-tables-lack-event.md)), without an error.

**Tried.** Commit 4c03ecc0 read these args from the server beside the first pull, and made the next start rebuild the state. It caused [K676](k676-livestore-upgrade-corrupts-client-only-args.md), and was reverted. No server has the args of a client-only event, so those cannot be repaired at all.

**Cost.** On a log of 0.4.0, the first start scans it up to twice more, and each rebuild once more.

**Test.** Both cases of "the upgrade from 0.4.0 keeps the state of null args …" in `sdk/livestore/test/args.test.ts` failed without the fix. The expected failure in that file shows what is open.
