# K196: an earlier wait's blocked commit ended the wait of a late commit

Status: fixed

**Found** by an independent tester of the SDKs, in TypeScript with a clock that was set two hours ahead. A recovered event had blocked a new commit for a second, and was then confirmed. A later snapshot added a commit of the old storage, whose dependency was still lost. It was dropped at once (C25), in 3 of 3 runs. Without the blocked commit, it waited. It was a gap in the fix of [K146](k146-late-commit-dropped-before-dependency.md).

**Cause.** The storage kept the time of the first blocked commit for good, and every wait ended an hour after it.

**Fix.** Both SDKs clear that time once no recovered event is pending.

**Test.** `spec/scenarios/recovery_blocking_ended.txt`. It failed without the fix in both SDKs.

**Rerun.** The script and its control hold.

**Cost.** None.
