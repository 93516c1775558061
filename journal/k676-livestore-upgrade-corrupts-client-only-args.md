# K676: the upgrade of LiveStore's provider corrupts the state of client-only events with null args

Status: fixed

**Found** by an independent tester of the changes to the SDKs and the LiveStore provider.

**Symptom.** Under 0.4.0, an app has committed a client-only event with the args `null`, whose schema also accepts `{}`. The first start after the upgrade rebuilds the state from `{}`, and reports no error. The old state was the only record of that `null`. The first fix of [K658](k658-livestore-upgrade-corrupts-null-args.md) kept such a state.

**Script.** `livestore-args/upgrade-corrupts-client-only-args`, which the tests have replaced. It held after the fix, with and without its control.

**Cause** (at commit 7a91cad3). `listAmbiguousSeqs` selects only `seqNumClient = 0` (`sdk/livestore/src/null-args.ts:38`), although it also decides whether the state is kept (`rebuild.ts:61`).

`repairNullArgs` then forces a rebuild even if it has changed no row (`null-args.ts:66`). With an ambiguous synced event in the log, the client-only one is therefore corrupted at the second start. An app with asynchronous migration hooks and one event of `Schema.Void` fails to open once at that start, which it did not at commit 44b0d711.

**Options,** compared by reading.

| Option | Verdict |
|---|---|
| Keep the repair, and skip its rebuild if a client-only event is ambiguous | A third case beside two flags and a background read. Client-only args stay wrong after a change of tables, without an error. |
| A plain revert | No flag, but a later rebuild is wrong without an error. |
| Revert, and report each rebuild from ambiguous args | Chosen: one flag that never changes, and no network. |

**Fix.** The read from the server and its forced rebuild are removed, which reopens the remainder of K658. Client-only events count as ambiguous, also after a pending event, which the first fix of K658 had missed. Events of `Schema.Void` no longer count, so their apps get the rebuild of [K493](k493-livestore-reverted-tables-lack-event.md) at the first start, like any other.

**Test.** Both cases of "the upgrade from 0.4.0 keeps the state of client-only null args …" and of "a rebuild from {} that may stand for null …" in `sdk/livestore/test/args.test.ts` failed without the fix. The test of the read from the server became the expected failure of K658.
