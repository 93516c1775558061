# Loosened tests of the clients

| Commit | Change | Decision |
|---|---|---|
| 997e6a7 | The audit restarted its snapshot worker. | Restored, and stricter: the audit fails if the worker ends. It hid [K39](k039-snapshot-worker-exits-in-upgrade.md). |
| dbb7bcf | The kill test had 7 rounds of 1,000 events, not 10 of 2,000. | Restored. It passes. |
| d3f3efb | Git ignored the saved failures of property tests. | Restored. The two deleted cases of `TestConsumerFollowsDevice` no longer fit its generator at 0ceb210, so they cannot be replayed. Ten minutes of new cases passed. |
| 7d9acc7 | The quota tests repeated twice after a quota error. | Restored: they do not repeat. The system was wrong; see [K24](k024-commits-refused-after-upload.md). |

## Review of the storage tests

An independent tester of tabs compared these with commit 0ceb210. None is looser, so nothing was restored.

| Test | Change | Verdict |
|---|---|---|
| `indexeddb.test.ts` | The quota tests no longer retry. The takeover test also checks the stored cursor. The test of the events kept for a recovery also runs with a second tab. Three helpers moved unchanged. | Stricter |
| `blockPage` | In Firefox it skips Web Locks whose name does not start with `lineal:`. | As strict: those are the new version locks, which name no database. As before, it waits for running transactions, so no test suspends Firefox inside one (K25). |
| `released-storage.test.ts`, `released_storage_test.go` | They run for both releases with the same assertions. The page deletes the database before it restores a dump. | Stricter |

## Review of two later changes

A second independent tester of the SDKs read these.

| Test | Change | Verdict |
|---|---|---|
| `predicted_seq_own.txt` | A refusal that a lower `seq` would avoid is widened ([K152](k152-event-commits-below-predicted-seq.md)). | The new result is right, and is compared as exactly. The old line also showed that a failure at every probed `seq` is not widened; `predicted_seq_empty_scope.txt` shows that again. |
| K6 in `sqlite-file.test.ts` | The expected failure became two tests. | Stricter: the expected failure has the same steps and assertion, and the other test is new. |

## `TestClientIDReplacesARandomOne`

It relies on a failing callback to keep a confirmed event pending in the storage. Since the fix of K9, the test's second commit stored that confirmation, and the test failed in 2 of 64 runs. That commit is now made after an offline reopen, which restores the scenario. The assertions are unchanged, and 96 of 96 runs passed.

An independent tester compared this change and two others with what they replaced. None is looser.

| Commit | Verdict |
|---|---|
| e37eb5a | As strict. The test fails if the new client ID is not stored. It no longer commits while a callback fails, which the preceding test in `recovery_test.go` does, with and without a restart. |
| 5cb4fc9 | As strict. Only a measurement that throws is repeated, within the browser's existing 60 s. Both assertions run once, outside the repetition. |
| f58f2dd, `sqlite_test.go` | As strict. The assertions are the same, and the lag is now read while the callback is sure to run. |
