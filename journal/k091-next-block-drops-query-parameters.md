# K91: the redirect of `next-block` ended in 401, 403 or a false `history_mismatch`

Status: fixed

**Found** by an independent tester of readers and tokens, with `store_id` or `access_token` in the query.

**Cause.** `Location` had no query.

**Fix.** It keeps those two parameters of the original request.

**Test.** `TestRedirectKeepsTheStoreAndTheToken`, which failed before the fix.

**Rerun.** The script held with and without its control.

**Cost.** None.
