# K550: a service that refuses every If-Match is reported as another writer

Status: fixed

**Found** by an independent tester of outside services. With a mock that answers 412 to the current ETag, nothing was archived, and the status blamed another writer. Script: `services/probe-accepts-broken-if-match`.

**Cause.** Every 412 counted as a conflict.

**Fix.** `Replace` already reads the object after a 412. If that still has the expected ETag, the error names the service's handling of `If-Match`. This covers every write, so the probe needs no further step.

**Test.** `TestRefusalOfTheCurrentETagIsNoConflict`.
