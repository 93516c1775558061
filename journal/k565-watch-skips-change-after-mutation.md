# K565: `watch` skips a change after the app has modified its result

Status: fixed

**Found** by an independent tester of the TypeScript SDK. A consumer that took each job with `shift` got one result of six. Script: `typescript/watch-skips-change-after-mutation`.

**Cause.** The next result was compared with the object that the app had. React's hooks and Go's `Watch` did the same.

**Fix.** TypeScript compares with a private copy of the unfrozen arrays and objects. Go runs the query a second time for the app, because reflection cannot copy unexported fields. Its first fix, a hash, caused K616.

**Rejected.** Freezing results would break apps that sort them in place.

**Cost.** A copy of each changed result, or in Go a second run if its type has references.

**Test.** `queries.test.ts` and `TestWatchYieldsAChangeThatTheCallerHasAnticipated`.
