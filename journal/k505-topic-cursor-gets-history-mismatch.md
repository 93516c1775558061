# K505: a storage that has never had topics answers a topic cursor with history_mismatch

Status: fixed

**Found** by the audit, with seed 305.

**Symptom.** A device's file is restored to a copy from before its first subscription. A stream with its saved cursor fails instead of starting again.

**Script.** None. The audit had been [changed to avoid it](loosened-tests-0.4.0.md#cursors-of-a-storage-that-has-never-had-topics), which is undone.

**Cause.** Nothing in a cursor showed that it was local.

**Fix.** The high half of a local hash is a constant. A flag in the token would not reach Go's `Status.Cursor`, which is a struct of two numbers. A local cursor of 0.4.0 has no marker, and still needs a storage that has had topics.

**Cost.** See [K502](k502-topic-stream-continues-after-renumbering.md).

**Test.** `TestStorageWithoutTopicsResetsATopicCursor`, and "a storage that has never had topics resets a cursor of topics".
