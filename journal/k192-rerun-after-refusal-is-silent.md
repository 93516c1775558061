# K192: after `event_refused`, each rerun of `push` was silent for 100 s

Status: fixed

An independent tester of the operator's tools found it. The fix of [K143](k143-push-rerun-stays-refused.md) caused it, and no release had it. A token lacked the right for all 1,500 lines of a file. The rerun took 104 s to fail with that token, and 105 s to succeed with the right.

## Cause
The node refuses all 1,024 IDs of the batch and names one. The rerun replaced that ID and sent the batch again, 1,024 times, at the client's rate limit.

## Fix
A push that ends with a refusal deletes the IDs that it has drawn for that batch and the later ones. Every request with one of them also had the refused ID, so none can commit. IDs from an interrupted push stay, because its requests may have had other lines.

## Test
`TestRerunAfterARefusalSendsEachBatchOnce` in `cmd/lineal` counted 43 requests instead of 3 without the fix. Both reruns now take under 1 s. `TestRerunAfterAKillReplacesRefusedIDs` keeps the replacement covered.

## Cost
One fsync. A rerun is still slow if the refused push was killed before its answer, was of 0.2.0, or had taken its IDs from an interrupted one.
