# K64: a restart during `assert-disk-current` left partitions that it could not resume
Status: fixed

**Found by** an independent tester of replication. After the restart, the repeated command failed with up to 242 of 1,024 partitions unavailable.

**Cause.** The command reset the groups. The other replicas were empty afterwards, and the flag that let them skip the missing node was only in memory.

**Fix and cost.** Those of [K44](k044-assert-leaves-one-copy.md). A substitution leaves every replica intact, so the command can be repeated from any point. `accept-data-loss` had the same flag, which is now stored.

**Tests.** `TestAssertionCanBeRepeatedAfterARestart` and `TestResetSurvivesARestartOfEveryNode` restart at 60 and 30 moments, and fail at 0ceb210. The script holds with and without its control.
