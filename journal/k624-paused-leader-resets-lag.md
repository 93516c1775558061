# K624: a former leader resets the archive's lag after a pause

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** The bucket refuses writes. Pause the leader, push an event to its successor, and resume the former leader after 40 s. Expected: a lag of at least 50 s. Actual: 8 s, although it was 40 s before. The failing uploads are still reported. 2 of 2 runs, and 0.4.0 too.

**Cause** (commit 97bde3cf). The resumed node's timer fires before it learns of its deposal. It sees no change, sends no request, and records the partition as complete (`internal/server/archive/task.go:198`). The exchange of lags then gives that time to the leader.

**Script.** `services/paused-leader-resets-lag`

**Fix.** An attempt that starts over 500 ms late resets the lag only after a read barrier has confirmed its term. A barrier for every attempt would add a round of messages for each idle partition and interval.

**Cost.** One barrier for each late attempt.

**Test.** `TestLateAttemptResetsTheLagOnlyInAConfirmedTerm`.
