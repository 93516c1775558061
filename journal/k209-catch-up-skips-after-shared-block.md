# K209: a catch-up left a gap after a shared block, and devices had to connect again

Status: fixed

**Found** by a comparison of failover times with 0.2.0. The fix of [K160](k160-catch-up-splits-atomic-commit.md) caused it, and no release had it. With a silent leader, the worst window's excess p99 was 0.9 to 3.9 s in 12 runs, against 0.89 to 0.99 s. Every run passed the checker, because devices verify each block's start.

**Cause.** Lagging connections share a compressed block, which can end earlier than the one that a connection has read. The catch-up sent the shared block, but continued from the end of its own.

**Wrong guesses.** The changed elections, the limit on reads of the log and the withheld queue of a stale feed. A bisection on a busy machine showed nothing; on a quiet one it named the commit.

**Fix.** The cursor follows the block that was sent.

**Test.** `TestCatchUpContinuesAfterASharedBlockThatEndsEarlier` failed without the fix.

**Rerun.** In three runs of `degraded_node.json`, the silent leader's window had 0.93 to 1.0 s.

**Check.** An independent tester ran three nodes, two writers of atomic commits, and 18 Go devices that kept going offline, four of them at 2 MiB/s. Without the fix, they reported gaps and dialed 247 times for 217 sessions. With it, three runs had no extra dial; two had commits of almost 1 MiB, and one the SDK of 0.2.0. In those and in three runs with paused and killed nodes, all views agreed, and none showed a part of a commit. One lead was not reproduced: a shared block replaces the one that `limitBlock` has measured, so a slow link could get a larger one in a single message.

**Cost.** None.
