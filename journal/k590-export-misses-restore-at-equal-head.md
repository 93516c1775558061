# K590: An export skips a restored store that has the same head again

Status: partly fixed

**Found** by an independent tester who followed users' reports. While the sink was blocked, a store's last event was replaced by another. The sink kept the old one, without an error. Script: `reports/export-misses-store-restore`.

**Cause.** The export took an equal `head_seq` for an unchanged store, and the manual recommended that. The snapshot workers of both SDKs noticed a restore only by a lower head. The examples compare no heads.

**Fix.** The export checks its cursor whenever the feed names a store. Comparing generations would save that check after a leader change, but needs state that an export does not save. The workers compare generations, which the TypeScript SDK and `lineal stores --follow` now pass on.

**Cost.** One point read for each repeated store.

**Limit.** A cursor covers neither commit times nor topics. If the same records return in the same order, the export continues, and its sink keeps the former times and topics.

**Tests.** `TestRunningExportNamesAStoreWithAnotherHistory`, `TestSnapshotWorkerPublishesAgainForAnotherHistoryOfEqualLength`, and for TypeScript "the feed marks a new listing".

**Expected failure.** `TestKnownBugExportMissesEqualRecordsWithOtherMetadata`.
