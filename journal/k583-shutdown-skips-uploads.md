# K583: a shutdown skipped uploads

Status: fixed

**Found** by an independent tester of external services. With 1,024 partitions and 200 ms for each PUT, the archive lacked 252 to 411 of 3,000 events after all nodes had stopped.

**Script.** `services/shutdown-skips-uploads`

**Cause.** Each of two flushes had 2 s, whatever the backlog. A longer timeout would not have sufficed: a node that lost its majority, because its peers had exited, cancelled its uploads.

**Fix.** One flush waits while requests succeed, until 55 s after the signal. A leader whose term has ended makes a last upload with the writer that it has, which a successor fences, and a stopping node keeps its writers until its flush. Such an upload does not advance the manifest's complete time.

**Cost.** A shutdown waits 5 s for a silent bucket, instead of 4 s. A leader change can waste one upload, and delay the successor's first by half a second.

**Test.** `TestShutdownWaitsWhileItsUploadsProgress` and `TestLeaderThatLosesItsMajorityMakesALastUpload`.
