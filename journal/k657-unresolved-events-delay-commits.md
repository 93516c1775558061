# K657: unresolved events delay a recovery and every new commit

Status: fixed

**Found** by an independent tester of the changes to recoveries, snapshots and the LiveStore provider.

**Symptom.** After a backup, a backend creates a job. A phone commits 15,000 edits of it and 15,000 unrelated notes, of 400 bytes each, which is within `recoverySize`. The cluster is restored. The phone calls `recover()`, and commits a new note. It is still pending after 25 s. Without that timeout, it took 53 s on an idle node, and 3.1 s with the SDK of 0.4.0.

**Script.** `sdk-changes/unresolved-events-delay-commits`

**Cause** (commit 1a03393e, the fix of K607). No lost event is sent while a retry is due, and each confirmed window makes one due (`sdk/client/src/syncstate/machine.ts:257`; in Go, by reading, `internal/device/syncstate/chain.go:256`). Retries are 100 ms plus 1 ms for each 8 unresolved events apart, here 2 s. So the upload sends one window every 2 s, its time grows with the product of both counts, and new commits wait behind it. The fix was timed with one unresolved event.

**Fix.** In both SDKs, a retry that a push waits for follows the previous one by 100 ms, whatever the number of unresolved events. The order of [K607](k607-recovered-events-are-reordered.md) is unchanged. Waiting only after other clients' events was rejected by reading: a busy store would be as slow as before.

**Cost.** During the upload, the unresolved events are replayed for each window, up to ten times a second. The script's commit took 5.9 s, and 3.0 s in the control (one run each, on a busy machine).

**Test.** `spec/scenarios/recovery_retry_interval.txt`, for both SDKs. Without the fix, Go's deadline was 110 ms instead of 100 ms.
