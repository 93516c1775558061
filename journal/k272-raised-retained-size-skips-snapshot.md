# K272: with a `RetainedSize` of 8 MiB, a device ignores a smaller snapshot

Status: fixed

**Found** by an independent tester of the fix for [K225](k225-snapshot-discards-offline-events.md), which caused it. Both SDKs replayed all of 600,000 events, where they had replayed at most 15,000 before that fix (C20).

**Cause.** A device reads the log if it would retain the whole backlog anyway. That check compared the manifest's compressed `event_size`, here 5 bytes, with `RetainedSize`, which counts plain bytes.

**Fix.** The check uses the mean size of the device's retained events, if that is larger. The same run replays at most 27,000 events. Measuring the last block before the snapshot was rejected: one large event there would make a device with a large `RetainedSize` download all of its events again.

**Test.** `TestSnapshotIsUsedIfOnlyTheCompressedBacklogFitsRetainedSize`, and "uses a snapshot if only the compressed backlog fits" in `sdk/client/test/snapshots.test.ts`.

**Cost.** A new device with a raised `RetainedSize` asks for a snapshot only after its first block. The size remains an estimate.
