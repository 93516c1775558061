# K236: a recovery in a released storage dropped an event without waiting

Status: fixed

An independent tester of the fixes found it, in both SDKs. The fix of [K183](k183-existing-storage-ignores-snapshot.md) caused it, and no release had it. After a restore, release 0.2.0 created the new storage without the snapshot, and read one event. The next open had the snapshot. It dropped an acknowledged event at once, although the event's dependency returned 4 s later (C25). The tombstone then also defeated a recovery in another storage.

**Cause.** Beyond cursor 0, such a recovery discarded its awaited events, because one before the cursor would block commits until the timeout.

**Fix.** That special case is removed. An owner tab that opened the storage without the snapshot would not wait either, so another tab's open that would begin the recovery with events fails with `invalid`.

**Tests.** `TestRecoveredEventWaitsInAReleasedStorageThatHasReadEvents` in `client`, its twin in `recovery.test.ts`, and "only the owner begins a recovery in a storage of an earlier release" in `recovery-tabs.test.ts` failed without the fix. The tester's script holds, with and without its trigger.

**Cost,** only in a released storage that has read events. A real conflict may wait until the timeout. So may an event that a recovery of 0.1.0 has already committed and no longer retains; until then the local view applies the later ones twice. Such an app should stop passing the snapshot.
