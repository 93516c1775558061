# K327: a node in a crash loop is never rebuilt

Status: fixed

**Found** by an independent tester of the fix of [K306](k306-unreachable-node-never-rebuilt.md). One of four nodes was killed 1 s after each start, and restarted after 2 s, as the manual's systemd unit does. After seven rebuild delays it still had all its replicas (R10). After three, a second failure stopped 27 of 48 stores. 0.2.0 does the same. A full disk did not cause it, because that node exits before its first report.

**Cause.** Every answered report restarts the node's silence in `receiveReport` (`internal/core/placement/controller.go`).

**Fix.** A report has the node's uptime. A node that restarts within a tenth of `--rebuild-delay` after its start is in a crash loop until it has run for that long. Meanwhile its reports continue the delay, also under a new controller. After the delay it is lost even while it runs, so its replicas are rebuilt and it gets no others.

**Rejected.** Ignoring the reports of every recent start. A node that returns from a reboot just before the delay ends would be rebuilt, and the controller would not know the leaders on it.

**Limit.** A node that runs for longer between its crashes, 30 s by default, keeps its replicas. [K356](k356-pauses-prevent-rebuild.md) covers one that keeps pausing or losing its network without a restart.

**Test.** `TestNodeInACrashLoopIsRebuilt` fails without the fix. The script held with and without its control, and with 1,024 partitions and 45 crashes.

**Cost.** A node that stops within 30 s of its start and returns after about the delay is lost for another 30 s. Both the node and the controller need a release after 0.2.0.
