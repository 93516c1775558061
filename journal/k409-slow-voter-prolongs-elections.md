# K409: a moving partition that needs a slow disk's vote repeats its elections

Status: partly fixed

**Found** by CI, in the simulated cluster; it has not been shown on real processes. The fix of K388 changed the order of messages in one test. The first guess was a regression of that fix, but 7 of 60 seeds failed before it, and 4 after it.

**Symptom.** A voter fails during a drain to a node whose syncs take 200 ms. The partition then passes through about 15 terms, and can be without a leader 6 s after `assert-disk-current`. It recovers by itself.

**Cause.** `estimateVoteDelay` took one majority of all voters, in which two fast disks hide the slow one. A joint configuration needs a majority of each set, so the next campaign began before the slow vote arrived.

**Fix.** The estimate is the maximum over both sets.

**Remainder.** Three of 120 seeds still fail. In each, the group has regained a leader, and the check falls into the drain's handover to the slow node, which takes 0.5 to 0.9 s. The handover comes that late because three elections and several membership changes precede it, and each waits for the slow disk. The substitution's leader steps down when the swap demotes it, although the next entry promotes it again, and the election that ends the substitution takes two terms. Neither is changed, because the gain would be a few seconds.

**Test.** `TestDrainAndAssertionWithFewerDomainsThanReplicas` fails without the fix. `TestKnownBugK409SlowVoterProlongsElections` shows the remainder. Its seed is 12 since the fix of K406 changed the order of messages, after which seed 7 passed.

**Cost.** Beside a slow disk, a failed election of a moving partition is repeated later.
