# K554: a response outlives its token

Status: fixed

**Found** by an independent tester of the HTTP API. A slow reader got a batch of 1 MB until 17 s after its token's expiry. Script: `serving/batch-read-outlives-token`.

**Cause.** Responses that are written as one JSON value had no deadline from the token.

**Fix.** Batch reads, the list, the feed, outcomes, drops, marks and manifests end at the expiry. The result of a push does not, because it reports what has already happened.

**Test.** `TestBatchReadEndsAtTokenExpiry`.
