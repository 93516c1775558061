# K499: a replacement of topics causes no rollback and no isReplaced

Status: fixed

**Found** by an independent tester, from a lead in the code.

**Symptom.** A stream shows a pending event with one topic, and confirms it although the log has another.

**Script.** `leads/replaced-topics-cause-no-rollback`

**Cause.** The comparisons of versions used the record, which lacks topics.

**Fix.** `isReplaced`, the check for a stale decision and a stream's digests cover topics. A stream without a subscription takes those of a confirmed event from the device's own events.

**Cost.** A cursor of 0.4.0 that shows a pending event with topics gets one needless rollback, and so does an event that `recoverySize` no longer holds.

**Test.** The scenarios `topics_stream.txt` and `topics_push.txt`.
