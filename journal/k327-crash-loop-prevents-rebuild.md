# K327: a node in a crash loop is never rebuilt

Status: open

**Found** by an independent tester of the fix of [K306](k306-unreachable-node-never-rebuilt.md). One of four nodes was killed 1 s after each start, and restarted after 2 s, as the manual's systemd unit does. After seven rebuild delays it still had all its replicas (R10). After three, a second failure stopped 27 of 48 stores. 0.2.0 does the same. A full disk did not cause it, because that node exits before its first report.

**Cause.** Every answered report restarts the node's silence in `receiveReport` (`internal/core/placement/controller.go`).

**Test.** `repro/replication/crash-loop-prevents-rebuild`.
