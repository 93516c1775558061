# K313: during an upgrade, a store's head in the change feed decreases

Status: fixed

An independent tester who checked a record of requests saw it twice, in clusters with nodes of 0.2.0. A script (`repro/serving/feed-head-decreases-during-upgrade` in commit d7e5ef1) repeats it: an upgraded node reported head 1 after head 2. With all nodes upgraded, it held.

## Cause
The fix of [K129](k129-feed-ends-on-deposed-leaders-heads.md) has the listing node confirm its term. A deposed leader of 0.2.0 does not, and the upgraded node accepted its answer if that came first. The guess that one poll merges two leaders' answers does not apply to upgraded nodes, which accept one for each partition.

## Fix
An answer says whether its node confirms terms. If not, the node that serves the feed reads each reported head again from the current leader.

## Test
`TestFeedReplacesTheHeadsOfADeposedLeaderOfAnEarlierRelease` failed without the fix. The script holds, with and without its control.

## Cost and limits
During an upgrade, one read of the head for each store that an old node reports; its time was not measured. A feed that a node of 0.2.0 serves still has K129.
