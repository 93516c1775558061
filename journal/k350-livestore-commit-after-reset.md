# K350: after LiveStore's reset, a store accepts commits and never stores them

Status: fixed

Found by a developer who followed a lead of [K324](k324-livestore-lock-breaks-reset.md). An app with `reportsBackendIdMismatch` starts with an empty node, and commits 3 s later. The commit returned and was never stored, in 2 of 2 runs. The control kept the node and held.

## Cause
LiveStore closes the session, but only the store's own `shutdown` makes its methods throw. The provider added that for a failure, and a reset counts as a success. `resetPersistence` in another session and an aborted `signal` had the same effect.

## Fix
The store's methods throw once its session has closed, for any reason.

A reset still erases a commit that is on its way to the leader at that moment.

## Test
"a store refuses commits after …" in `store.test.ts` and `shutdown.test.ts` of `sdk/livestore/test`. All five cases fail without the fix. The commit "Reproduce commits that a reset LiveStore store accepts" has the script.

## Cost
A query or `shutdownPromise` after a reset or an aborted `signal` now throws too.
