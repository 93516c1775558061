# K581: under CPU overload, a working archive fell behind without bound

Status: fixed

**Found** by an independent tester of the archive. Three nodes on one CPU acknowledged 1.79 million events in 70 s, and the archive lacked the last 49 s.

**Script.** `archive/overload-widens-disaster-loss`

**Cause.** An upload waited for admission as maintenance after each 256 KiB, for up to 500 ms, while pushes had priority.

**Fix.** An upload is live work, like replication, and never waits for admission. It takes its processor time from the pushes, whose window shrinks accordingly. Repacks and evictions still wait. The script's archive then lacked 4 s, with 1.79 million acknowledged events again (one run on a busy machine).

**Cost.** A first upload and the catch-up after an outage compete with live work too. That was not measured.

**Test.** `TestUploadDoesNotWaitForAdmission`.
