# K89: the store list repeated stores after a leader change

Status: fixed

**Found** by an independent tester of readers and tokens: 10 of 60 lists had stores twice. A tester who checked a record of requests also saw a store's head in the feed decrease.

**Cause.** The former and the new leader could both answer, and the page took both. By reading, a former leader could also list old heads or too few stores, and a listing from the disk could be ahead of the change log.

**Fix.** A page takes one answer for each partition. After it has listed a partition, a leader has a majority confirm its term, which also brings the change log up to the disk. Changes need no confirmation: a position is valid only in the log of the leader that listed the partition.

**Test.** `TestListTakesOneAnswerForAPartitionWithTwoLeaders` and `TestLeaderWithoutMajorityListsNoStores`. The second failed before the fix, and the first fails if a second answer is accepted.

**Rerun.** The script held with and without its control: 0 of 132 lists differed. In one run of `history/record-under-faults`, none of 38,822 heads in the feed decreased.

**Cost.** One read barrier for each listed partition. A leader that has lost its majority lists nothing.
