# K434: `stores --follow` exits behind nginx while one node is paused

Status: open

**Found** by an independent tester of the operator's tools. With one of three nodes paused behind the shipped nginx file, 5 to 7 of 12 followers exited within 95 s. Release 0.2.0 does the same.

**Cause.** `attempt.send` in `internal/protocol/apiclient/client.go` neither hedges a request with a `holdDuration` nor probes its address. A poll that reaches the paused node waits 40 s, and a second one in a row exceeds the retry timeout.

**Fix.** None was tried.

**Test.** `repro/tools/feed-follower-exits-behind-nginx`.
