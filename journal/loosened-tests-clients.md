# Loosened tests of the clients

| Commit | Change | Decision |
|---|---|---|
| 997e6a7 | The audit restarted its snapshot worker. | Restored, and stricter: the audit fails if the worker ends. It hid [K39](k039-snapshot-worker-exits-in-upgrade.md). |
| dbb7bcf | The kill test had 7 rounds of 1,000 events, not 10 of 2,000. | Restored. It passes. |
| d3f3efb | Git ignored the saved failures of property tests. | Restored. The two deleted cases of `TestConsumerFollowsDevice` no longer fit its generator at 0ceb210, so they cannot be replayed. Ten minutes of new cases passed. |
| 7d9acc7 | The quota tests repeated twice after a quota error. | Restored: they do not repeat. The system was wrong; see [K24](k024-commits-refused-after-upload.md). |
