# K143: after `event_refused`, every rerun of `push` was refused

Status: fixed

An independent tester of the operator's tools found it. A push without IDs failed for lack of a right. With the right, it kept failing.

## Cause
A refusal is final for the event's ID, and the rerun took that generated ID from the state file.

## Fix
If the store refuses an ID that came from an interrupted push, the command draws another, syncs it to the state file and sends the batch again. The refused ID can never commit, so nothing is stored twice. The other IDs of the batch stay, because an earlier request with them may still commit. Replacing the ID in the failing command would miss a kill, and the files of 0.2.0.

## Test
`TestRerunWithTheRightReplacesRefusedIDs` in `cmd/lineal` failed without the fix. The tester's script holds, with and without its trigger.

## Cost
One request and one fsync for each refused event. Since [K192](k192-rerun-after-refusal-is-silent.md), that is left only after a kill or a push of 0.2.0.
