# K502: a topic device's stream repeats sequence numbers after a recovery

Status: fixed

**Found** by an independent tester, from a lead in the code.

**Symptom.** An own event returns at seq 2 instead of 10. A stream continues from its cursor with 3, and 10 names two events.

**Script.** `leads/topic-stream-continues-after-renumbering`

**Cause.** The hash of a local cursor covered only the records.

**Fix.** It covers sequence numbers and topics too. A hash of 0.4.0 is computed on demand and stays valid, except after a recovery if its seq is not that of a held event. A counter of recoveries in the hash would have reset the cursors before the backup too.

**Cost.** Local hashes have 32 bits instead of 64, because of the marker of [K505](k505-topic-cursor-gets-history-mismatch.md).

**Test.** The scenario `topics_stream_recovery.txt`, which has cursors of 0.4.0.
