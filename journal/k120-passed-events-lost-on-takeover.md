# K120: a tab lost `passedEvents` when it became the owner

Status: fixed

**Found** by reading, and then shown by a script. After the owner closed, the other tab's list was empty, although its view lacked the event's writes.

**Cause.** The status took the list from the current owner, and a new owner had seen no failure.

**Fix.** Each tab adds the owner's list to its own, and reports its own. The owner announces each change of the list.

**Test.** "a tab keeps passedEvents when it becomes the owner" in `version-tabs.test.ts`. It failed before the fix in Chromium and Firefox.

**Rerun.** The script held with and without its control.

**Cost.** None.
