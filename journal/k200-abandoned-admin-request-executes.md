# K200: a node executed an abandoned admin request after its pause

Status: partly fixed

An independent tester of the operator's tools found it. `admin drain` left a paused node after 15 s and succeeded on another. `admin activate` cancelled the drain. When the paused node resumed, the drain began again. It showed in 4 of 4 runs, one with 0.2.0 and one through nginx, and not if the paused node got no request.

## Cause
The request waited in the paused node's socket. Its handler submitted the change before it noticed that the caller had closed the connection. Each of these requests is idempotent, but they do not commute.

## Fix
The end of the connection directly follows such a request. So the endpoints that drain, activate, remove, assert or accept a loss wait 0.1 s, and change nothing if the caller has left by then.

## Limits
A proxy can deliver the request late and keep its connection open. A node can also be paused just after the wait. To close both, a request would have to name the state that it changes, and the controller would have to compare it. That changes the endpoints and the messages between nodes, and was not attempted. [K204](k204-cut-off-node-repeats-admin-request.md) has two further cases.

## Test
`TestAbandonedAdminRequestIsNotExecuted` in `internal/server/node` failed without the fix. With it, the node stayed active in 4 of 4 runs with a paused process, one through nginx. `TestKnownBugDelayedDrainReversesALaterActivation` has the proxy, and is expected to fail.

## Cost
Those requests take 0.1 s longer. A client that closes its sending side after one of them changes nothing.
