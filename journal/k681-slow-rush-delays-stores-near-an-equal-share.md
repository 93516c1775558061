# K681: a slow rush delays unchanged stores near an equal share

Status: open

**Found** with `workloads/morning_rush.json`, during the work on [wide overloads](wide-overload.md).

**Symptom.** 3,000 stores raise their load by a quarter every 4 s. When it reaches the capacity, stores with an unchanged 0.5 to 45 events/s have an excess p99 of 3.5 to 5.4 s for 10 s, and then 1.2 s and 0.5 s. Their median is at most 0.4 s. That is one run on a busy machine, with three nodes on two cores.

**Cause.** The window holds: receipts had a p99 of 164 ms, and the rest is the wait for admission. At that moment, the other stores push about 3 events/s each, which is as much as many bystanders, and their usual rates have followed the rise. So neither the share nor the history separates the two. The first round of turns also consists of single events, and commits less than before.

**Tried.** Counting stores as steady from 1.2 events/s instead of 5 shortened the later windows from 2.5 to 5.2 s down to 0.35 to 0.7 s, but not the first. It also crowds the steady group, and in virtual time a large store then waited up to 1.9 s. The threshold is now 2.5 events/s, which no real run has had. A longer history would help, but is wrong after devices have moved.

**Test.** `TestKnownBugSlowRushDoesNotDelayStoresNearAnEqualShare` in `internal/server/admission` has a p99 of 1.2 s in virtual time, and expects 0.5 s.
