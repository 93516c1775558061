# K68: handovers to a distant node never ended

Status: fixed

**Found** by an independent tester of replication: 38 to 66 handovers in every 10 s, and the node at 200 ms led nothing.

**Cause.** A candidate and its voters waited 100 to 150 ms for the result of an election, whatever the round trip. Another campaign started before the votes had arrived, and the controller tried again.

**Fix.** Envelopes measure the round trip to each peer. The wait grows by 1.5 times the longest one among the live voters, and by the disk delay of a majority ([K32](k032-unexplained-stall-and-exits.md)), up to 4 s.

**Test.** `TestHandoverToADistantNodeTakesOneElection` failed before the fix.

**Rerun.** The script held with and without its control: 19 handovers in the first 10 s, then none.

**Cost.** Beside a distant voter, a split vote is repeated later. The first campaign starts as before.
