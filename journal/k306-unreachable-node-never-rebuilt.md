# K306: a node that no peer can reach is never rebuilt

Status: open

**Found** by a tester of the core, by reading the controller. One of four nodes refused all incoming peer connections, as behind a firewall, and could still dial. With `--rebuild-delay 5s`, 36 of 48 stores still had two reachable replicas after 45 s (R10), so one more failure stops them. The status said that the node does not answer. In one of two runs, `admin remove` refused because it "is not known to be down".

**Cause.** A node sends over the connections that it dials, so its reports still reach the controller whenever `guessController` picks that node. `receiveReport` (`internal/core/placement/controller.go`) then restarts the node's silence. Replication requires contact in both directions, and the controller does not.

**Fix.** None was attempted. A report could count only if its sender has received an answer recently.

**Workaround.** Stop the node.

**Test.** `repro/replication/unreachable-node-never-rebuilt`.
