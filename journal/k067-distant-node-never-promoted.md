# K67: a distant node was not promoted again while a store was busy

Status: fixed

**Found** by an independent tester of replication. At a round trip of 200 ms and 1,000 events/s, a returned node stayed a learner, and the next failure stopped the store.

**Cause.** Promotions, handovers and the status allowed a lag of 64 entries. A busy group commits more in one round trip. The same rule accepted 64 entries of any size, so on a slow link a node was promoted with seconds of data missing.

**Fix.** The leader measures how long a follower takes to reach its commit index, and allows the round trip plus 0.5 s. The 64 entries now count only within 1 MiB.

**Failed attempt.** Applying the count only while the send window has room still promoted a node that lacked 8 MiB: the window is empty at its first answer.

**Test.** `TestDistantLearnerOfABusyGroupIsPromoted` and `TestLearnerWithFewButLargeMissingEntriesIsNotPromoted` failed before the fix.

**Rerun.** The script held with and without its control: promoted after 2.1 s.

**Cost.** None measured.
