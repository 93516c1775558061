# K413: beside an owner without a server, an offline tab pushes

Status: fixed

**Found** by an independent tester of the fixes, in Chromium. It is a regression of [K393](k393-serverless-owner-blocks-sync.md). Release 0.2.0 holds.

**Symptom.** A tab without `server` calls `goOffline` and commits. A second opens with `server` and `startOffline`. The second tab is `live` and has pushed the commit, in 3 of 3 runs.

**Cause.** `setOffline` does nothing without a server. The second tab adopts the owner's default setting, which is online.

**Fix.** `goOffline` and `goOnline` count in every tab. A tab without a server shares its default with the time -1, which no tab adopts, so the next tab's `startOffline` counts.

**Test.** Both cases of "holds beside an owner without a server" in `tab-faults.test.ts` failed without the fix. The script (`repro/sdk/serverless-owner-ignores-offline` in commit 12df920) and its control hold.

**Cost.** None.
