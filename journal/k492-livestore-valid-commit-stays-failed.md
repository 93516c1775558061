# K492: a LiveStore commit that applies again is pushed as failed, and never takes effect

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** The leader runs in a worker. While the app's thread is busy, Bob claims job 42 and releases it, in two pushes. The app then claims job 42, which is free. The log has `lineal/failed/claimed`, which no device applies. A random test of Chromium tabs also showed it once.

**Script.** `connectors/livestore-valid-commit-stays-failed`, which the test has replaced. Its control: with a second, unrelated commit in the same task, the claim applies.

**Cause,** at commit 2bc2600b. The session rebases on Bob's claim, and renames its commit as failed. For the next rebase, `chooseRebasedNames` finds the database only through the changeset of a pending event (`sdk/livestore/src/session-rollback.ts:56`). A failed event has none, so if all pending events have failed, none is tried again. The leader accepts the event at its head without a trial.

**Fix.** The session keeps the database that its first rebase has found (`RebaseTrials`). An event can have failed only in such a rebase.

**Cost.** None.

**Test.** "a session's only commit applies again after it has failed in an earlier rebase" in `sdk/livestore/test/conflicts.test.ts` failed without the fix.
