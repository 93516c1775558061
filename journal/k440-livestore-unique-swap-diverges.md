# K440: a LiveStore rebase mishandles a swap of unique values

Status: fixed

**Found** by an independent tester of the LiveStore fixes. With an event that swaps two values of a unique index, the leader's tables differed from a replay after rebases, in one run of a property test.

**Cause.** SQLite applies the inverted changeset row by row, and LiveStore omits each row that violates the index.

**Fix.** The provider records the rollback in a session. If that changeset is shorter than the one applied, it repeats the rollback without the unique indexes and creates them again. Deleting and inserting the rows would need a parser of changesets. Refusing unique indexes would refuse many apps.

**Test.** "the rebase of a swap in a unique index equals a replay" in `sdk/livestore/test/conflicts.test.ts`, and `convergence.test.ts`.

**Cost.** The rollback of a swap rebuilds each unique index.
