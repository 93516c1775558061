# K73: `lineal push` neither failed over nor failed while a node was paused

Status: fixed

Found by an independent tester of the operator's tools. The command hung for over 60 s, although two of its three nodes worked.

## Cause
A push that may wait for a turn added the node's longest wait, 2 min, to its silence timeout.

## Fix
Such a push has the ordinary timeout of 15 s, and is then repeated on the next node, where it keeps its queue position. It continues past `--retry-timeout` only while the store's head advances, for at most 2 min. For every command, the first silent attempt now counts towards the retry timeout, and each URL is tried once before silence ends it.

Probing the node beside the request was rejected: behind a load balancer, the probe reaches another node.

## Test
At 0ceb210, the three `TestWaitingPush` tests in `internal/protocol/apiclient` failed. The tester's script now holds, with and without its trigger.

## Cost
A push that waits for a turn is sent again every 15 s.
