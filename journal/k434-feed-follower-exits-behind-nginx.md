# K434: `stores --follow` exits behind nginx while one node is paused

Status: fixed

**Found** by an independent tester of the operator's tools. With one of three nodes paused behind the shipped nginx file, 5 to 7 of 12 followers exited within 95 s. Release 0.2.0 does the same.

**Cause.** `attempt.send` in `internal/protocol/apiclient/client.go` neither hedges a request with a `holdDuration` nor probes its address. A poll that reaches the paused node waits 40 s, and a second one in a row exceeds the retry timeout.

**Fix.** The retry of a failed poll does not wait for changes, so it is hedged like any other request. No other request of the command line or the Go SDK is a long poll. The first silent poll still delays the feed by 40 s.

**Test.** `TestChangeFeedContinuesBehindABalancerWithAPausedNode`, which failed before the fix.

**A second cause.** With 120 followers and one node paused for 105 s, 8 or 9 still exited. An answer that had waited 2 s for the failover raised the hedge interval to over 6 s, so a retry had only two copies before its first one timed out. A cap on the interval would send needless copies on a slow link. Instead, a hedged request now fails only once seven copies were sent, in however many attempts. `TestSlowResponseDoesNotReduceTheCopiesOfALaterRequest` failed before.

**A third cause.** One or two of 120 followers still exited in 3 of 12 runs (`failover/feed-follower-exits-after-failover`), because seven copies in a row can all reach the paused node. No count rules that out, and only waiting for ever would. `stores`, `tail` and `export` now allow 28 copies while they follow, and a stream counts them from its latest progress. With independent choices among three nodes, that is a chance of 4e-14. In exchange, a follower of one silent address ends after about a minute, or later on a slow link. `TestFollowerEndsOnlyAfterALongSeriesOfSilentRequests` covers both sides of the limit.
