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

**Limits.** Only the type of the commit is checked, not that of a replacement from the rebase function. A token that a proxy exchanges for the JWT cannot be read.

**Cost.** A commit of a forbidden type takes a call of the token source and one more round trip. While the source fails, it and all later commits stay pending. With K285 and K286, the browser bundle grew by 0.6 KB to 69.1 KB, and its limit to 69.5 KB.
