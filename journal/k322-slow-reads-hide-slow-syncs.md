# K322: slow reads on all nodes hid the slow syncs of one

Status: open

**Found** by a tester of the fix of [K269](k269-slow-reads-keep-leaderships.md), which caused it. `strace` delayed the reads of three nodes by 150 ms, and the syncs of one by 800 ms. That node stayed ready (R15) and pushes took 1.6 s, in 2 of 2 runs. Release 0.2.0 evicted it, and pushes took 0.05 s.

**Cause.** A node reported the longer of a read and a write as one delay, so it compared its writes with its peers' reads.
