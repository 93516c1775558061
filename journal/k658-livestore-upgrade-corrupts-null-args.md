# K658: the upgrade from 0.4.0 turns a correct LiveStore state into a wrong one

Status: open

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** A Node.js device with the provider of 0.4.0 has pulled an event whose args are `null`, and has the right state. The event's schema is `Schema.NullOr` of a struct with an optional field. The device starts with the current provider and the same app. The materializer gets `{}`, and the state differs from a new device's, without an error. In a separate run, the struct had a required field and the app had since added an optional one. The upgrade then removed the event from the state, with `the state lacks event 1`, although a new device applies it.

**Script.** [`repro/sdk-changes/livestore-upgrade-corrupts-null-args`](../repro/sdk-changes/livestore-upgrade-corrupts-null-args/README.md)

**Cause** (commit 18ec784f). The fix of K493 rebuilds every state of 0.4.0 at the first start (`sdk/livestore/src/rebuild.ts:60`), from a local log that has `{}` for `null`. The fix of K485 corrects only the rows whose schema rejects `{}` and has an unchanged hash (`json-args.ts:62`). The server has the right args. 0.4.0 keeps the right state until the tables change.
