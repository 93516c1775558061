# K522: a former leader reported a deletion's upload as complete

Status: fixed

**Found** by an independent tester of the archive. Deletions just after a handover left acknowledged events in no place, without a warning.

**Script.** `archive/deletion-after-handover-loses-events`

**Cause.** Any replica's success counted. A former leader keeps its upload task for up to 500 ms, and uploaded its lagging replica.

**Fix.** Only the task of the term that has closed the store answers, after an upload that began when its replica had applied that entry and that has read its manifest back. The deletion commits only in that term. See [conditional deletions](conditional-deletion.md).

**Cost.** One more read of the bucket for each deletion. A change of the leader repeats the steps.

**Test.** `TestStoreIsCompleteOnlyAfterTheBarrierAndInTheBucket` and `TestCancelledDeletionKeepsPushesAndInvalidatesItsTicket`
