# K8: a storage of release 0.1.0 reported `hasSynced` during its first sync

Status: fixed

**Found** by reading, in the work on [reducer versions](reducer-versions.md).

**Cause.** That format stores no progress, and both SDKs took any cursor above 0 for a complete sync, so that upgraded offline devices would not look partial.

**Fix.** Such a storage reports `hasSynced` only if it has a stored drop, which is reported only at the head. A storage that release 0.2.0 has already given the flag keeps it.

**Test.** `TestReleasedStorageWithoutEvidenceOfACompleteSyncHasNotSynced`, and its counterpart in `versions.test.ts`. Both failed before the fix.

**Cost.** A complete storage of release 0.1.0 without a drop reports false until it is next live.
