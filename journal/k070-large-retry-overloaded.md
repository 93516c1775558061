# K70: with the smallest memory budget, the retry of a large push got 503 for ever

Status: fixed

**Found** by an independent tester of the HTTP interface. All 15 retries of a push of 4 MiB were refused by an idle node.

**Cause.** The request kept its reservation for parsing, four times its body, and then needed a second one for the committed block from the same share.

**Fix.** The block uses the request's reservation, of which only the records are still needed.

**Test.** `TestSmallestBudgetServesTheRetryOfTheLargestPush` failed before the fix.

**Rerun.** The script held at the first retry, with and without its control.

**Cost.** None.
