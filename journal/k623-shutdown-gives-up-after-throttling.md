# K623: one failed request ends a shutdown's uploads

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** Push to 20 stores, and send SIGTERM to all nodes. The bucket answers 503 `SlowDown` for the first 2.5 s. Expected: 220 archived events. Actual: 20 to 120, after all nodes exited with 0 in 7 s. 3 of 3 runs. 0.4.0 had 150 to 220.

**Cause** (commit 97bde3cf). A node repeats a throttled request for only about a second. The failure closes the writer (`internal/server/archive/task.go:172`), and a deposed task ends at its first failure (`task.go:104`). Its successor has no majority to open another writer.

**Script.** `services/shutdown-gives-up-after-throttling`

**Fix.** A stopping node repeats a request after every transient failure, so its writer stays open. A transient refusal does not count as silence.

**Cost.** A bucket that keeps answering 5xx or 429 delays a shutdown by up to 55 s, and one that refuses connections by 5 s.

**Test.** `TestShutdownWithoutAMajorityOutlastsThrottling`.
