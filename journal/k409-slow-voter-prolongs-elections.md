# K409: a moving partition that needs a slow disk's vote repeats its elections

Status: fixed

**Found** by CI, in the simulated cluster; it has not been shown on real processes. The fix of K388 changed the order of messages in one test. The first guess was a regression of that fix, but 7 of 60 seeds failed before it, and 4 after it.

**Symptom.** A voter fails during a drain to a node whose syncs take 200 ms. The partition then passes through about 15 terms, and can be without a leader 6 s after `assert-disk-current`. It recovers by itself.

**Cause.** `estimateVoteDelay` took one majority of all voters, in which two fast disks hide the slow one. A joint configuration needs a majority of each set, so the next campaign began before the slow vote arrived.

**Fix.** The estimate is the maximum over both sets.

**Former remainder.** Three of 120 seeds still failed, because the check fell into the drain's late handover to the slow node. The substitution's leader stepped down when the swap demoted it, and the election that ended the substitution took two terms. Both went away when [promotion replaced substitution](lost-disks-are-no-evidence.md). In 300 seeds at a28f5ab1, the check never fails, a group passes through 2 to 5 terms, and the last moment without a leader is at most 4 s after the first assertion (median 2.3 s).

**Tests.** `TestDrainAndAssertionWithFewerDomainsThanReplicas` now runs 18 seeds, including that of the former expected failure. Since the same change, it passes without the fix too, in 120 of 120 seeds. `TestElectionInAJointConfigurationWaitsForASlowDisk` needs one term with the fix, and three without it.

**Cost.** Beside a slow disk, a failed election of a moving partition is repeated later.
