# K461: an older tab switched to a newer reducer's view

Status: fixed

**Found** by the simulation of tabs, in 12 of 1,786 new seeds, and reproduced in Chromium. A tab of version 1 opened while the owner, of version 2, was rebuilding. It then showed the view of version 2, with `isViewOutdated`, and did not stop.

**Cause.** An older tab learns of a newer one when that answers its claim. At a full quota the claim is never stored, but the owner's checkpoint is, through the reserve.

**Fix.** A stored view of a later version than both the tab's own and the one at its open proves a newer tab. The tab keeps its view and stops with `newer_version`. A view that was already newer at the open proves nothing, because a downgrade starts from one.

**Test.** "an older tab that opens at a full quota during a rebuild keeps its view, and stops" in `version-tabs.test.ts` fails without the fix. The 12 seeds pass.

**Cost.** None.
