# K258: each new controller starts the rebuild delay again

Status: fixed

**Found by** an independent tester of the core, by reading the code. It breaks R10 (replicas are rebuilt after `--rebuild-delay`).

**Steps.** Four nodes run with `--rebuild-delay 15s`. Kill one, and restart the controller's node every 9 s.

**Expected.** Each of the three others gets all 17 groups. **Actual, in one run.** Each still has 13 after 36 s. Without the restarts, each has 17.

**Cause.** A controller measured a node's silence from its own election.

**Fix.** Each instruction of the controller carries the silences of the nodes that are down, and the next controller continues from those that it received last. A report from the node resets its silence. The time without a controller does not count. A restarted controller gets them from the other nodes ([K268](k268-restarted-controller-forgets-silences.md)), and the successor of one that runs 0.2.0 starts at 0. A node that was cut off may have outdated values, which at worst start a rebuild early.

**Test.** `TestRebuildDelayContinuesUnderANewController` fails without the fix. The steps above held on real processes.
