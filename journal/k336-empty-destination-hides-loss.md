# K336: one lost disk during a rebuild stops partitions, and no command resumes them

Status: fixed

**Found by** an independent tester of [K317](k317-unfinished-copy-refuses-assertion.md), in 1 of 40 runs with random failures on real processes. The fix of [K45](k045-assert-revives-old-history.md) caused it: 0.2.0 resumes by itself. It breaks O13 and O14.

**Steps.** Kill node 2 of three, and let node 4 take its replicas. During the copies, kill all nodes, and delete node 3's data directory, peer file and watermark file. Start all nodes. In 3 of 3 runs, no store accepted a push. `lineal status` named no loss, and `accept-data-loss` said that no partition had stopped.

**Cause.** Node 1 stops because the other voter and the only learner have no data, and may have substituted for it. `listLostNodes` (`internal/core/outage/loss.go`) applies the same rule to the nodes' reports. But node 4 has no replica after its restart, so it reported no loss, and after the cancellation of the move nothing at all.

**Fix.** The survey counts an answering member without a log as lost if a stopped replica names it (`describeGroup`).

**Limit.** The partition still needs `accept-data-loss`, which continues from the intact voter. As in K317, a destination that restarts before it has a copy cannot be told from a wiped one. With node 3's watermark file, the partition resumes by itself.

Since [K597](k597-new-learner-counts-as-lost.md), `assert-disk-current` resumes it if the destination has kept its directory.

**Test.** `TestLossIncludesTheEmptyDestinationOfAMove` fails without the fix. The steps above held on real processes in 2 of 2 runs, and no sequence number was reused.

**Cost.** None.
