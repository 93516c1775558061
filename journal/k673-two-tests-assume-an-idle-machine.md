# K673: two tests assume that a follower and a listener keep up

Status: fixed

**Found** by runs of the test suite on a busy machine, one with random delays of up to 600 ms in syncs. Each test failed once.

**Cause.** `TestBackupDoesNotWaitForEachReplicaOfAHangingArchive` read through the first node, whose replica lagged by six entries, so the read rightly went to the others. `TestOneTokensReadersLeaveRoomForOtherTenants` opened a fixed number of sockets and saw no refusal. I infer that the node had closed some of them unread, as it does when too many have shown no token.

**Fix.** The first test reads through the leader. The second opens further requests until one is refused. No assertion changed.

**Test.** The tests themselves. Neither failure was reproduced a second time.

**Correction.** The second test still failed, in its case `feed`. The metrics showed that its readers held no memory: the feed answers a request without a cursor at once, so a refusal needed enough of them to coincide. Each reader now passes a cursor, and waits.
