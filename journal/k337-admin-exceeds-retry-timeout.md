# K337: without a metadata leader, admin commands take 34 s to fail

Status: open

**Found** by a tester of the core. With two of three nodes down, `lineal admin` failed after 34 s, although its retry timeout is 3 s.

**Cause**, by reading. The node holds each request for 10 s before its 503. `sendHedged` starts seven copies within 12.6 s and waits for all, so the first attempt takes 22.6 s. The retry timeout starts only then, and admits a second attempt.

**Fix.** None was attempted. Counting from the start of the first attempt is not enough: behind a load balancer, one cut-off node's late 503 must not end the command.

**Test.** `repro/replication/admin-exceeds-retry-timeout`.
