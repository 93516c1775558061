# K200: a node executed an abandoned admin request after its pause

Status: fixed

An independent tester of the operator's tools found it. `admin drain` left a paused node after 15 s and succeeded on another. `admin activate` cancelled the drain. When the paused node resumed, the drain began again. It showed in 4 of 4 runs, one with 0.2.0 and one through nginx, and not if the paused node got no request.

## Cause
The request waited in the paused node's socket. Its handler submitted the change before it noticed that the caller had closed the connection. Each of these requests is idempotent, but they do not commute.

## Fix
The first fix waited 0.1 s for the end of the connection. That missed a proxy that delivers late on an open connection, and a pause just after the wait.

`add`, `drain`, `activate` and `remove` now read the placement's version and send it as `base_version`. The controller changes no node that has a later version. A `drain` or `activate` without effect raises the node's version too, because the request that it cancels may have timed out and still be in transit. A copy that asks for the present state succeeds, so retries stay idempotent.

The same mistake was in `accept-data-loss` and `assert-disk-current` ([K216](k216-late-request-accepts-later-loss.md)), and in `serve --join` ([K217](k217-late-join-registers-removed-node.md)). No command undoes `delete-store` or `mark-event`.

## Limits
- A late HTTP request without `base_version`, on an open connection, equals a new one, so no node can refuse it. The command of 0.2.0 sends those. The wait of 0.1 s remains for them.
- Nodes of 0.2.0 ignore the condition.
- By reading: the map keeps no former addresses, so a late `add` without an ID registers an address that its node has meanwhile left for another.

## Test
`TestLateNodeChangeReversesNoLaterCommand` and `TestLateAdditionOrRemovalReversesNoLaterCommand` in `cmd/lineal` failed without the condition. They replace the expected failure, which sent its requests without the command, and so without a condition. `TestAbandonedAdminRequestIsNotExecuted` covers the wait.

The commands of 0.2.0 and of this version worked on five processes at each of four stages of an upgrade. Four concurrent operators ran 80 commands on one node without a failure.

## Check
An independent tester found the new tests as strict for the command, and for the script of K204. Four planted bugs each failed some: no condition from the command, none between nodes, the node's version for the caller's, and no raised version. The expected failure's unconditional request is the first limit above. The tester found [K234](k234-refused-removal-executes-later.md) and [K235](k235-repeated-drain-never-ends.md).

## Cost
Each command takes one more round trip and 0.1 s. A `drain` or `activate` without effect writes a map. A command fails after five conflicts in a row. The messages between nodes have new optional fields.
