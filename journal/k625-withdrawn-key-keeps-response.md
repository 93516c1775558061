# K625: a response continues after its token's key is withdrawn

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** Read a page, a batch and a stream at 40 kB/s. Remove the token's key from the JWKS, and wait for the token's first 401. Expected: all three end within 5 s. Actual: they end after 19 to 25 s, with 0.5 to 0.8 MB more each. 2 of 2 runs.

**Cause** (commit 97bde3cf). `pacedWriter` knows only the token's expiry, and not its key or the request's context (`internal/server/httpapi/transfer.go:137`). So it finishes the buffer that it has begun. 0.4.0 ended no request at a withdrawal.

**Script.** `services/withdrawn-key-keeps-response`

**Fix.** The writer of a response knows its token's key. It checks that before each chunk, and every 3 s while a chunk is blocked.

**Test.** `TestWithdrawnKeyEndsOpenStreamsAndConnections`.
