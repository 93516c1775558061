# K322: slow reads on all nodes hid the slow syncs of one

Status: fixed

**Found** by a tester of the fix of [K269](k269-slow-reads-keep-leaderships.md), which caused it. `strace` delayed the reads of three nodes by 150 ms, and the syncs of one by 800 ms. That node stayed ready (R15) and pushes took 1.6 s, in 2 of 2 runs. Release 0.2.0 evicted it, and pushes took 0.05 s.

**Cause.** A node reported the longer of a read and a write as one delay, so it compared its writes with its peers' reads.

**Fix.** Reads are a resource of their own, `read`, which raises no threshold of another resource. A node compares its reads with the longer of its peers' reads and writes, because a peer without tables or of release 0.2.0 reports no reads.

**Test.** `TestSlowReadsOnAllNodesHideNoOtherOutlier` fails without the fix. On real processes, the node was evicted and pushes took 0.05 s. The script of K269 still held.

**Cost.** None.
