# K154: an unrelated `push` deleted the saved IDs of a failed one

Status: fixed, by [removing the saved IDs](push-resumption.md#explicit-ids-replace-the-saved-ones). The rest of this file describes 0.3.0.

An independent tester of the operator's tools found it. The fix of [K94](k094-push-discards-new-event.md) caused it, and no release had it. A push stored 1,024 lines and failed on its last one. Another file with the same last line was pushed. The unchanged rerun stored the 1,024 again.

## Cause
A success with most of the unfinished lines deleted all saved IDs. That was a guess, and could not be undone.

## Fix
The two possible mistakes differ. If an unrelated push takes an ID, the rerun draws another, and the store ends with each line of each input once. If it deletes an ID, the line is stored twice. So a push with a line of its own no longer deletes anything. Its success only raises the evidence that a later push needs, and the unchanged input always has enough. A push takes IDs from the most similar interrupted one first. All these rules are now in `internal/protocol/pushstate/overlap.go`.

## Rejected
No rule without history was found that satisfies K94 and [K135](k135-push-rerun-after-other-success.md): the same input is a rerun after one success, and new after another.
- Never deleting: after the rest of a file was pushed, the whole file would count as a rerun, which is K94.
- Requiring most lines of every rerun: heavily edited input would be stored twice.

## Limits
Equal events have no identity, so these sequences stay ambiguous. Lines with IDs avoid them.
- An unrelated push consists only of most of the unfinished lines, at least two. It counts as the rerun.
- An unrelated push takes the ID of an equal event, and the failed push is never run again. The store has one such event, not two.
- It takes the ID, fails too, and is rerun without that line. The first push's rerun can then store the event again. The property test found this, and leaves it out: its corrections change no line that two jobs share.

## Why no rule can fix them
The command sees the input, its path, the saved IDs and the store. Each sequence has a twin in which all of these are equal, but which needs another result. Let the failed push have the lines `abcxy`, of which `abc` are stored.
- `xy` is pushed from another file, and then `abcxy` again. If `xy` was the rest of the failed push, the last push is new and must store five events (K94). If `xy` was unrelated, it must store two.
- `cz` is pushed from a pipe. As an edited rerun, it must not store `c` again (O7). As an unrelated push, it must. The third sequence starts with the same choice.

Only the user can tell the twins apart, by giving IDs. A refusal in these cases would also refuse the reruns that O7 promises.

## Test
`TestPushWithAnEqualLastLineKeepsTheSavedIDs` in `cmd/lineal` and `TestEachLineOfInterleavedPushesIsStoredOnce` in `pushstate` failed without the fix. The second runs 30 seeds of failed, corrected, unrelated and repeated pushes; 1,500 passed once. The tester's script and those of K2, K73, K93 and K94 hold, with and without their triggers.

`TestKnownBugUnrelatedPushOfEqualLinesCountsAsARerun` in `pushstate` has the three sequences under Limits, and is expected to fail.

## Cost
The file of a push whose rerun deleted or changed lines can stay for 30 days.
