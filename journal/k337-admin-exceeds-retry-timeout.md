# K337: without a metadata leader, admin commands take 34 s to fail

Status: fixed

**Found** by a tester of the core. With two of three nodes down, `lineal admin` failed after 34 s, although its retry timeout is 3 s.

**Cause**, by reading. The node holds each request for 10 s before its 503. `sendHedged` starts seven copies within 12.6 s and waits for all, so the first attempt takes 22.6 s. The retry timeout starts only then, and admits a second attempt.

**Fix.** The retry timeout starts at the failure of the first copy. An attempt still waits for all its copies, so the command fails after 23 s.

**Rejected.** Counting from the start of the first attempt, or abandoning its other copies: behind a load balancer, one cut-off node's late 503 must not end the command.

**Test.** `TestRetryTimeoutStartsAtTheFirstFailedCopy` fails without the fix. `repro/replication/admin-exceeds-retry-timeout` held with and without its control.

**Cost.** None.
