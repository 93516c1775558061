# K378: between distant nodes, a failover takes up to 25 s

Status: fixed

**Found** by an independent tester, in 4 of 4 runs on three idle nodes with a round trip of 280 ms. After the kill of one, 120 to 228 of its roughly 340 partitions had no leader after 3 s, and the last got one after 19 to 25 s. In one run, the last partitions went through about nine terms. A round trip of 150 ms took 9.5 s (1 run), and one of 80 ms under 1 s.

**Cause.** Both survivors start a pre-vote before the other's arrives, grant each other's, and then vote for themselves. The fix of [K68](k068-endless-handovers-to-distant-node.md) lengthened the timeout by the round trip, but not the stagger between the ranks. Later attempts ignore the rank, and their random delay is of the order of one round trip, so many split again while the timeout doubles.

**Fix.** A replica cancels its own pre-vote when it gets that of a better candidate: one with a more recent log, or with an equal log and a higher rank. Links keep their order, so that request arrives before the rival's grant. The timers are unchanged, since a longer stagger would delay every failover whose first candidate lags.

**Test.** `TestFailoverBetweenDistantNodesSplitsNoVote` allows four round trips, and failed before the fix.

**Rerun.** `repro/replication/distant-nodes-split-votes` held with and without its control: every partition had a leader at the first check, 3 s after the kill.

**Cost.** If the better candidate cannot win, the other waits for its next attempt. A node of 0.2.0 cancels nothing.
