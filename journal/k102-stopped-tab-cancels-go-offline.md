# K102: after a reducer error, a second tab cancelled `goOffline` and `startOffline`

Status: fixed

**Found** by an independent tester of views. Both tabs became `live` and pushed a commit, although neither had called `goOnline`.

**Cause.** A tab inferred the setting from the owner's state, and `stopped` hides `offline`.

**Fix.** The setting is a field of its own, with the time of its call. The latest call counts in every tab, and a tab repeats it to an owner that does not know it. Messages of release 0.2.0 lack the field, and are read as before.

**Test.** "a stopped owner that is offline keeps the next owner offline" in `version-tabs.test.ts`. It failed before the fix in Chromium and Firefox.

**Rerun.** The script held with and without its control: both tabs stayed offline.

**Cost.** None.
