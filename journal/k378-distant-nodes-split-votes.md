# K378: between distant nodes, a failover takes up to 25 s

Status: open

**Found** by an independent tester, in 4 of 4 runs on three idle nodes with a round trip of 280 ms. After the kill of one, 120 to 228 of its roughly 340 partitions had no leader after 3 s, and the last got one after 19 to 25 s. In one run, the last partitions went through about nine terms. A round trip of 150 ms took 9.5 s (1 run), and one of 80 ms under 1 s.

**Cause.** Both survivors start a pre-vote before the other's arrives, grant each other's, and then vote for themselves. The fix of [K68](k068-endless-handovers-to-distant-node.md) lengthened the timeout by the round trip, but not the stagger between the ranks. Later attempts ignore the rank, and their random delay is of the order of one round trip, so many split again while the timeout doubles.

**Fix.** None attempted.

**Test.** `repro/replication/distant-nodes-split-votes`.
