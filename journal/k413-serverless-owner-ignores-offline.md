# K413: beside an owner without a server, an offline tab pushes

Status: open

**Found** by an independent tester of the fixes, in Chromium. It is a regression of [K393](k393-serverless-owner-blocks-sync.md). Release 0.2.0 holds.

**Symptom.** A tab without `server` calls `goOffline` and commits. A second opens with `server` and `startOffline`. The second tab is `live` and has pushed the commit, in 3 of 3 runs.

**Cause.** `setOffline` does nothing without a server. The second tab adopts the owner's default setting, which is online.

**Test.** `repro/sdk/serverless-owner-ignores-offline` is expected to fail, and its control holds.
