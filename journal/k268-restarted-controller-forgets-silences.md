# K268: a restarted controller starts the rebuild delay again

Status: fixed

**Found by** an independent tester of the fix for [K258](k258-new-controller-restarts-rebuild-delay.md). It breaks R10 (replicas are rebuilt after `--rebuild-delay`).

**Steps.** Four nodes run with `--rebuild-delay 15s`. Kill one that holds a replica of the metadata group, and restart the controller's node every 8 s.

**Expected.** Each of the three others gets all 17 groups. **Actual, in 2 of 2 runs.** They still have 12 or 13 after 48 s.

**Cause.** The metadata group has two voters, so it elects a leader only once the restarted node is back, and usually that node. A controller continued only from the silences in its own node's memory.

**Fix.** Each report repeats the silences that its node received last. For a node that has not reported to it, the controller continues from the longest. The delay still starts again if all nodes restart together.

**Cost.** A report grows by about 20 bytes for each node that is down.

**Test.** `TestRebuildDelayContinuesUnderARestartedController` fails without the fix. Its first draft was too short, because the time without a controller does not count. The steps above held on real processes in 2 of 2 runs.
