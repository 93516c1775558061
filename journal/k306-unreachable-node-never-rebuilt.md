# K306: a node that no peer can reach is never rebuilt

Status: fixed

**Found** by a tester of the core, by reading the controller. One of four nodes refused all incoming peer connections, as behind a firewall, and could still dial. With `--rebuild-delay 5s`, 36 of 48 stores still had two reachable replicas after 45 s (R10), so one more failure stops them. The status said that the node does not answer. In one of two runs, `admin remove` refused because it "is not known to be down".

**Cause.** A node sends over the connections that it dials, so its reports still reach the controller whenever `guessController` picks that node. `receiveReport` (`internal/core/placement/controller.go`) then restarts the node's silence. Replication requires contact in both directions, and the controller does not.

**Fix.** A node marks its reports as unanswered from its start until a controller's message arrives, and again after four report intervals without one. The controller answers such a report and takes the node's settings from it, which may correct its address, but does not count it as a sign of life. A node that gets the answer reports again at once.

**Test.** `TestNodeThatReceivesNothingIsRebuilt` fails without the fix. It blocks each of four nodes, and restarts it during the delay. The script held with and without its control.

**Cost.** The delay of such a node starts 4 s after the cut. After a start, or 4 s without a controller, a node counts as live one round trip and up to 150 ms later. Both the node and the controller need a release after 0.2.0.
