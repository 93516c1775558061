# K683: the test of pagers can miss every rebase

Status: fixed

**Found** by a full CI run on a busy machine. `TestOffsetPagerIsCaughtAndCursorPagerIsNot` saw no skipped or repeated event.

**Cause.** The offset pager errs only if it reads a pending event that another then overtakes, and the test left that to timing.

**Fix.** Both pagers first read an offline device's event, which another device then overtakes. The load and the assertions are unchanged.

**Test.** The test itself.
