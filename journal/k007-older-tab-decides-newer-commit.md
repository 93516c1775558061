# K7: an older reducer could decide the commit of a suspended tab with a newer one

Status: fixed

**Found** by reading, in the work on [reducer versions](reducer-versions.md).

**Cause.** An older tab that opens stores its version, as in a downgrade, and a running newer tab answers by storing its own again. A suspended tab cannot answer.

**Fix.** Each commit stores its tab's `reducerVersion`, and each tab with a version above 1 holds a shared Web Lock named after it. A tab that reads a commit of a newer version queries those locks before it replays anything, and stops with `newer_version` if a newer tab is open. Without such a tab it is still a downgrade. The Go SDK has no tabs.

**Test.** "an older tab decides no commit that a newer one makes before (after) its suspension" in `version-tabs.test.ts`. Both cases failed before the fix in Chromium and Firefox.

**Cost.** A number in each pending row. An older tab stays stopped while a suspended newer tab with a pending commit is open.
