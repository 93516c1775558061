# K82: a `null` in a token's prefix list permitted every client ID or type

Status: fixed

**Found** by an independent tester of readers and tokens, who also saw tokens with `aud: []`, `nbf: 1e19` or a `crit` header accepted.

**Cause.** `encoding/json` decodes `null` as the empty string, which is a prefix of every name. An empty `aud` counted as none, a huge time overflowed, and the library ignores `crit`.

**Fix.** Claims are decoded strictly (`auth/claims.go`): no `null` in a list, no repeated member, exact names, times that are numbers in range, and no empty `aud`. A `crit` header is refused. Unknown members stay allowed, so that a later release can add rights.

**Test.** `TestClaimOfAnUnexpectedShapeGrantsNothing` and `TestCriticalHeaderIsRefused`. Both failed before the fix.

**Rerun.** The script held with and without its control.

**Cost.** Such tokens, and those with a time in quotes, now get 401.
