# K548: one second of throttling ends a restore

Status: fixed

**Found** by an independent tester of outside services. `init --from` exited less than 1 s after the first 503 SlowDown, although its `--retry-timeout` was 60 s. Script: `services/throttling-aborts-restore`.

**Cause.** The library's four attempts span at most 1.4 s, and the flag did not reach the bucket.

**Fix.** Commands repeat a request after a transport error, 408, 429 or 5xx until their `--retry-timeout`; `verify` and `dev` for 30 s. Nodes keep the short retries, because they repeat whole uploads and report the error meanwhile.

**Cost.** A command with an unreachable endpoint fails after 30 s instead of a few.

**Test.** `TestThrottledRequestsAreRepeatedUntilTheRetryTimeout`.
