# K24: Firefox refused commits for over 60 s after a full quota had been uploaded

Status: fixed

**Found** by the quota test with two tabs, in 1 of 18 runs. Commit 7d9acc7 made the test retry.

**Cause.** The owner discarded events that it keeps for a recovery only while its own writes failed. If its checkpoint fitted and left too little for another tab's commit, nothing freed more. That explains the two tabs and the rarity, but the failed run itself was not traced.

**Fix.** A refused commit of any tab makes the owner halve those events, once nothing is pending.

**`lastError`.** It stayed `storage` in an idle tab after the quota had room again, because only a write ended it. Such a tab now adds and deletes 60 KiB in one transaction about every 5 s.

**Test.** "the owner frees space for another tab's commit although its own writes fit" and "lastError ends when the quota has room again" in `tab-faults.test.ts`. Both failed before the fix. A test with a real quota and 16 commits of another tab passed without the fix too, so it proves nothing about the cause.

**Rerun.** The retry is removed. The test with two tabs passed 27 of 27 runs in Firefox and 9 of 9 in Chromium, on a loaded machine.

**Cost.** Each refusal, also of a commit that could never fit, costs half of the events kept for a recovery. They count in `unrecoverableCount`.
