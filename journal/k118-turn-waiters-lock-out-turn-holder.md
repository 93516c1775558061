# K118: HTTP pushes that waited for a turn kept its holder from pushing

Status: fixed

**Found** by an independent tester who checked a record of requests. 300 writers of 30 KB on a node of 128 MiB made 51 and 67 commits in 25 s.

**Cause.** A waiting push kept its memory for up to 2 minutes. The waiters filled the store's share, so the push with the token got 503, and the store was idle until its turn expired.

**Fix.** A push with `wait_for_turn` and no token moves its memory to the new use `turn_waiters` once it is parsed. Pushes with a token also have their own queue in the window for large pushes.

**Rejected.** A priority for any push with a token would go to whoever invents one, since only the leader can verify it.

**Test.** `TestPushesThatWaitForATurnLeaveRoomForItsHolder`, which failed before the fix.

**Rerun.** The script held with and without its control: 6,248 commits by all 300 writers.

**Cost.** Waiters beyond their share get 503 and have no position in the queue. A push with an expired token still waits in `request_bodies`.
