# K165: at a full quota, a resumed tab's view lost the owner's uploaded commits

Status: fixed

**Found** by an independent tester of tabs, in Chromium. A tab showed 3 pending commits of the owner and was suspended. The owner stored part of a catch-up, met a full quota and uploaded them. The resumed tab had them neither pending nor in its view while the quota stayed full (C6, C17). Release 0.2.0, and a run without the full quota, kept them.

**Cause.** The fix of [K52](k052-resumed-tab-applies-twice.md) took a deleted commit for part of the stored view, unless a relayed outcome had a later `seq`. The owner did not relay the confirmations of its own commits.

**Fix.** The owner relays every outcome. A checkpoint also names the owner's first pending commit, and a tab keeps that one and the later ones. This covers a tab that reads the storage before its messages.

A commit can still leave the view early if the checkpoint does not know it and its outcome has not arrived, as under an owner of release 0.2.0. It returns with the next checkpoint that has its event.

**Test.** "a tab keeps the owner's commits that a full quota has deleted" in `tab-faults.test.ts`, with one case for each part. Both failed before the fix in Chromium and Firefox.

**Rerun.** The script held: 603 events in the view at `seq` 600, and 3 pending.

**Cost.** A message for each batch of outcomes, also without another tab. It was not timed.
