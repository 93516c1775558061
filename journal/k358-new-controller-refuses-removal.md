# K358: a new controller refuses to remove a dead node

Status: fixed

**Found** by a tester of the operator's tools. The manual says to remove the gone nodes after `accept-data-loss --gone`. With three, four and five nodes, `admin remove` was refused for up to 5 s, with the advice to drain the dead node.

**Cause.** `checkRemoval` (`internal/core/placement/requests.go`) needs 4 s of silence under the current controller, and then a report of each group. The reset starts a new controller, as does the failure of its node.

**Fix.** In its first 6 s, a controller does not answer a removal that it would refuse, if the node has not reported. The sender repeats the request. The conditions of a removal are unchanged.

**Test.** `TestNewControllerRemovesANodeThatIsDown` fails without the fix. `repro/replication/removal-after-accepted-loss` held with and without its control.

**Cost.** Such a command takes up to 6 s.
