# K592: The feed and the export stall without an error after their token expires

Status: fixed

**Found** by an independent tester of the documented workflows. With a fixed token, `watchStores` reported nothing for 45 s and called `getToken` about 680 times. Script: `adoption/store-feed-hides-expired-token`.

**Cause.** With a token source, both SDKs took every 401 for temporary. The loops discarded the error, and always waited for the first step of the backoff. A stream reported only its first failure, which at an expiry is the end of the response.

**Fix.** `WatchStores` and `Export` end with `unauthenticated` once nodes have rejected their tokens for 5 s. The snapshot workers, which report each failure, keep trying. The backoff grows. A stream sends `stale` again when its failure becomes a rejected token.

**Cost.** A program whose token source returns rejected tokens for over 5 s must start its feed again.

**Tests.** `TestExportEndsOnlyIfItsTokensStayRejected`, and for TypeScript "rejected tokens end the feed".
