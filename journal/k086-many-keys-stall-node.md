# K86: two pushes with many conflict keys stalled every store of a node for 7 s

Status: fixed

**Found** by an independent tester of readers and tokens.

**Cause.** While the queue had a whole-store entry, the 65,536 keys of an HTTP push were compared pairwise with those of each queued event, on the node's loop. The end of a turn did the same.

**Fix.** Keys are always looked up in the queue's index, and only whole-store entries are searched in the queue. The end of a turn uses a set. The scope of a push has each key once.

**Test.** `TestComparisonWithTheQueueIsLinearInTheKeys`, which did not end within 20 s before the fix.

**Rerun.** The script held with and without its control: the slowest push to another store took 0.02 s.

**Cost.** None measured.
