# K515: the revival of an earlier timeline accepted reused sequence numbers

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** After `trust-sequence-numbers`, a revival with `--timeline 0` accepted numbers that had named the events of timeline 1. A backup as the source did the same. Script: `leads/earlier-timeline-accepts-reused-numbers`.

**Cause.** A revival cut the store at its restored head. That is right only if the source is a prefix of the deleted log, or if an earlier cut still marks where they diverge.

**Fix.** The reader of an earlier timeline finds its common prefix with each other one by a binary search, which reads about 2 log2(n) extents for each. A purged or damaged timeline gives 0. The deletion has erased the cluster's own log, so a revival from any other source than the cluster's archive is cut at 0 if the partition has ever lifted a cut, or if the source is another cluster's and the store has no cut. The cost is that more numbers need `trust-sequence-numbers` in those cases. Keeping the lifted cuts of each store would be more exact, but every leader would hold them for ever.

**Test.** `TestRevivalOfAnEarlierTimelineCutsWhereTheTimelinesDiverge` and `TestRevivalFromABackupTrustsNoNumberAfterCutsWereLifted` in `cmd/lineal`.
