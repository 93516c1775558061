# K257: without a majority, stopped devices leave `status STORE`

Status: fixed

An independent tester of the fix of [K219](k219-lagging-replica-omits-marks.md) found it. With two of a store's three replicas paused, the list of 20 devices that a malformed event had stopped fell to 3. Commit 5cb4fc9 kept all 20. No release has it.

## Cause
Devices redial a node that has no contact with a leader. The node answered each `Hello` with a fresh read of the marks, which now needs a majority. That read blocked the connection's reader, and its failure closed the connection.

## Fix
The read runs beside the reader, and repeats until it succeeds. Meanwhile the node polls the reachable replicas, and sends their list only if it has the failed event.

**Rejected.** Sending that list in any case would reopen K219: a device would stop at an event that is marked.

## Test
The three tests in `internal/server/gateway/marks_test.go` failed without the fix. The tester's script lists 20 devices in 6 of 6 samples, against 2 to 19 before.

## Cost
A device whose reducer first fails while its partition has no leader becomes `stopped` only once there is one, as it has since K219.
