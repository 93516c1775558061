# K676: the upgrade of LiveStore's provider corrupts the state of client-only events with null args

Status: open

**Found** by an independent tester of the changes to the SDKs and the LiveStore provider.

**Symptom.** Under 0.4.0, an app has committed a client-only event with the args `null`, whose schema also accepts `{}`. The first start after the upgrade rebuilds the state from `{}`, and reports no error. The old state was the only record of that `null`. The first fix of [K658](k658-livestore-upgrade-corrupts-null-args.md) kept such a state.

**Script.** `repro/livestore-args/upgrade-corrupts-client-only-args`.

**Cause** (at commit 7a91cad3). `listAmbiguousSeqs` selects only `seqNumClient = 0` (`sdk/livestore/src/null-args.ts:38`), although it also decides whether the state is kept (`rebuild.ts:61`).

`repairNullArgs` then forces a rebuild even if it has changed no row (`null-args.ts:66`). With an ambiguous synced event in the log, the client-only one is therefore corrupted at the second start. An app with asynchronous migration hooks and one event of `Schema.Void` fails to open once at that start, which it did not at commit 44b0d711.
