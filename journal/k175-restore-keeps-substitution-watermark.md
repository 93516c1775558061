# K175: after a restore of all disks, a restart waited for an excluded node
Status: fixed

**Found by** an independent tester of disks, as a result of the second fix of [K45](k045-assert-revives-old-history.md). All disks were restored to copies from before an `assert-disk-current`, and kept their watermark files. After a later exclusion, a restarted voter waited for the excluded node, in 3 of 3 runs.

**Cause.** A replica lowered two of its three watermarks after a restore. That of the substitution stayed in force until the log had grown past it again.

**Fix.** A current replica whose log ends before that watermark clears it. A substitution that takes effect commits the whole log, so that one is not part of the history.

**Wrong guess.** That an abandoned substitution has the same effect. Its watermark lapses with the next applied entry.

**Test.** `TestSubstitutionWatermarkEndsWithARestoreOfAllDisks` fails without the fix. The script holds with and without its control.
