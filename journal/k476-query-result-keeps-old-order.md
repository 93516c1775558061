# K476: a query's result kept an old order of its members

Status: fixed

**Found** by reading the query engine for ways to get a wrong view. A query such as `Object.fromEntries(view.scanIndex(…).map(…))` sorts an object's members. If only that order changed, `useView`, `watch` and `memoizeQuery` kept the earlier object, so a list stayed in the wrong order until a member changed. `useView` of 0.3.0 had the same comparison. A result with a cycle overflowed the stack at its second run.

**Cause.** Results were compared like JSON payloads, for which the order does not count and no cycle exists. The checks of a query's reads did consider the order, so the property test, whose results are arrays, passed.

**Fix.** Results have their own comparison, which includes the order. Beyond 100 levels, two results count as different.

**Tests.** "a result changes with the order of an object's members" and "a result may have a cycle" in `queries.test.ts`. Both fail without the fix.
