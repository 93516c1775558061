# K675: a LiveStore commit during boot is confirmed with other args

Status: fixed

**Found** by an independent tester of the changes to the SDKs and the LiveStore provider.

**Symptom.** A commit during `boot` whose args JSON changes is confirmed without an error, if its schema accepts the result. `NaN` became `null` under `Schema.NullOr(Schema.Number)`. Under `Schema.Any`, a `Map` became `{}`, a `Date` a string and a `Uint8Array` an object. The manual says that the store shuts down, as it did before the second fix of [K659](k659-livestore-undefined-property-diverges.md).

**Script.** `livestore-args/boot-commit-changes-args`, which the tests have replaced. It held after the fix, with and without its control.

**Cause** (at commit 7a91cad3). `normalizeCommits` now runs during `boot` (`sdk/livestore/src/stores.ts:42`), where `guardCommits` does not. The checks of the push get the args after their JSON round trip, and can no longer fail. The test "a commit of NaN during boot shuts the store down, and is not stored" still passes, because `Schema.Number` rejects `null`.

**Fix.** `guardCommits` installs the check and the normalization together, when the store is constructed. A commit during `boot` now throws like any other, so the two checks of the push are deleted. A revert would have reopened K659 and kept both kinds of check.

**Cost.** None. An app that does not catch the error in `boot` fails to open, where its store shut down.

**Test.** Both cases of "a commit of NaN in … during boot throws, and is not stored" in `sdk/livestore/test/args.test.ts` failed without the fix. They replace the test above, and require the check's own message.
