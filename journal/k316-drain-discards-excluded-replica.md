# K316: a drain during an outage discards replicas of the excluded node

Status: fixed

**Found by** an independent tester, by reading the fix of [K297](k297-leftover-voter-stalls-drain.md), which caused it. It breaks R10 (a rebuild waits for `--rebuild-delay`), and brings [K267](k267-moved-group-refuses-assertion.md) back for some groups.

**Steps.** Kill node 2 of five, and drain node 1. With 128 partitions, node 2 lost 2 of its 78 replicas at a round trip of 4 ms, and 4 at 40 ms. Kill the leader of such a group before the successor has its copy, start node 2, and run `lineal admin assert-disk-current`.

**Expected.** All partitions resume. **Actual, in 3 of 3 runs.** The command refuses for 1 to 3 groups, and names `accept-data-loss --gone`.

**Cause.** In a joint configuration, `GroupStatus.Voters` has both the source and the destination. `listAwaitedNodes` (`internal/core/placement/move.go`) took the source for the voter of a cancelled move that waits for node 2. If the controller planned on such a report, it took node 2 out of the target, and the leader removed that learner.

**Fix.** A leader reports no awaited nodes in a joint configuration. It reports them afterwards if a surplus voter remains.

**Not covered.** A due rebuild, or a drain of the silent node, until [K351](k351-rebuild-deletes-last-copy.md).

**Test.** `TestDrainKeepsTheReplicasOfAnExcludedNode` fails without the fix. The steps above held on real processes, with and without the drain.

**Cost.** None.
