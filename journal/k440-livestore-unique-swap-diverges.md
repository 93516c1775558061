# K440: a LiveStore rebase mishandles a swap of unique values

Status: open

**Found** by an independent tester of the LiveStore fixes. With an event that swaps two values of a unique index, the leader's tables differed from a replay after rebases, in one run of a property test.

**Cause.** Not confirmed. The inverted changeset may violate the constraint, so that LiveStore omits the change.

**Fix.** None was tried.

**Test.** The repository has none.
