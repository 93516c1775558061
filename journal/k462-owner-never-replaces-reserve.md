# K462: other tabs could not commit after the quota had room again

Status: fixed

**Found** by the simulation of tabs, in 2 of 1,786 new seeds. Every tab but the owner kept the quota error for 10 minutes after the quota had room again.

**Cause.** Commits require the reserve, which only the owner replaces, and the owner checked it once in each term. A former owner that resumes with a deferred checkpoint deletes the reserve before the fence refuses that checkpoint. The current owner never noticed.

**Fix.** A check of the space always reads the reserve. A tab whose own check fails asks the owner for one.

**Rejected.** Fencing the deletion needs an addition, which a full quota refuses. The existing message for a refused commit would make the owner discard own events without need.

**Test.** "another tab can commit again after a former owner has deleted the reserve" in `tab-faults.test.ts` deletes the reserve itself, and fails without the fix. Both seeds pass.

**Cost.** One message a second from each tab with a quota error.

**Remains.** If no tab has noticed the missing reserve, the first commit of another tab is refused with the quota error, and the owner replaces the reserve a second later. One of about 600 later seeds failed with such a refusal.
