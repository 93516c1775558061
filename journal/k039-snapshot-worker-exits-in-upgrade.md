# K39: the snapshot worker exited when it met a 0.1.0 node

Status: fixed

Found by an independent tester of upgrades, after the audit had been changed to restart its worker (997e6a7). In a rolling upgrade, the workers of both SDKs ended with `not_found` for `/v1/store-changes`.

## Cause
A node of 0.1.0 has no feed. The SDKs took its 404 for a refusal and tried no other URL.

## Fix
A 404 for the store list or the feed is final only with the header `Lineal-Node`. Otherwise the request moves to the next URL, and the worker reports it to `OnError` while it lasts. The audit no longer restarts its worker, and fails if that ends.

## Test
`TestFeedOutlastsANodeWithoutItsPath` in `client` and "a worker outlasts a node without the feed" in `sdk/client/test/snapshot-worker.test.ts` fail without the fix. The tester's script now holds, with and without its trigger.

## Cost
Against nodes up to 0.2.0, a URL with a wrong path fails only after the retry timeout.
