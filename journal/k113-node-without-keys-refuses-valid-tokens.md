# K113: a node that started during a JWKS outage was ready and answered 401 to valid tokens

Status: fixed

**Found** by an independent tester of the operator's tools. The command line and the Go SDK's HTTP reads stayed on that node.

**Cause.** A node without any key reported a bad token, readiness ignored the keys, and the client did not move after a 401.

**Fix.** Until its first successful fetch, a node answers `unavailable` to the tokens that need the JWKS, fails `/readyz`, and fetches every 10 s. The HTTP client takes a 401 as final only after a second node has refused the same token, which also covers a node that lacks a rotated key.

**Test.** `TestNodeWithoutKeysIsUnavailableAndNotReady` and `TestRefusedTokenIsTriedOnAnotherNode`. Both failed before the fix. `TestNewWithFailingKeySet` now expects the new error.

**Rerun.** The script held with and without its control.

**Cost.** A bad token costs one more request. A rolling restart that waits for `/readyz` stops while the provider is down.
