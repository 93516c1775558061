# K284: a cached token gets a commit refused although the app has the right

Status: fixed

**Found** from a tester's lead, and reproduced in both SDKs with a real node. The token source began to return a token with another event type, and the app then committed such an event. It was refused for good.

**Cause.** A store kept its token for 60 to 80% of its lifetime, also across connections, and a refusal is no rejection of the token. So an app could not give an open store a new right, as the manual told it to.

**Fix.** The SDKs read the types from the token. An event of another type waits until the source has answered a call that began after its commit.

| Rejected | Reason |
|---|---|
| A new token for each connection | It misses an open connection, and makes each failover wait for the identity provider. |
| A new token after `goOnline` and `notifyNetworkAvailable` | An app that does not call them still loses the commit. |

**Tests.** `TestTokenIsRefreshedBeforeAForbiddenTypeIsPushed` and its twin in `rights-and-marks.test.ts` failed without the fix.

**Replacements.** The first fix checked only the type of the commit, so a type from the rebase function was still refused. Now a push stops before such a version. A replay cannot, so the device ends its chain and pushes a new one. `TestTokenIsRefreshedBeforeAForbiddenReplacementIsPushed`, `TestReplayWithADelayedReplacementBecomesANewChain` and their two twins failed without this.

**Limits.** A token that a proxy exchanges for the JWT cannot be read. Among tabs, only the owner's `getToken` is asked. In Chromium, a commit was refused if only its own tab's source had the new right, and confirmed if both had. Tabs are one device, and another tab's token would not suffice either, because that tab may close before the push.

**Cost.** A commit of a forbidden type takes a call of the token source and one more round trip. While the source fails, it and all later commits stay pending. If the first event of an ended chain waits, its offer stays unanswered, so conflicting writers wait for the token source or for the eviction of that chain. With K285 and K286, the browser bundle grew by 0.6 KB to 69.1 KB, and its limit to 69.5 KB.
