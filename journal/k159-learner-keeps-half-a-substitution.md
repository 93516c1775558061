# K159: a power loss and a lost disk during an assertion left no electable replica
Status: fixed

**Found by** the simulator, in one of 5,000 seeds. A [substitution](k044-assert-leaves-one-copy.md) committed the learner's promotion together with earlier entries that the silent voter lacked. The learner then lost power, and the leader its disk. The group needed `accept-data-loss`.

**Cause.** A replica stores each applied checkpoint entry or membership change at once, and its commit index only with later entries. The learner kept an earlier entry and forgot that its promotion was committed. It was then the only replica with the newest commit, and no voter.

**Fix.** A replica that would store such an entry before a committed membership change first syncs its commit index.

**Failed attempt.** Doing so only for two membership changes. That fixed the test, but not the seed, in which checkpoint entries came first.

**Test.** `TestLearnerThatLosesPowerKeepsItsPromotionWithTheEndOfItsExclusion` fails without the fix. There is no script.

**Cost.** One fsync in that case.
