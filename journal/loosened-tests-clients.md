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
