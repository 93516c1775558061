# K417: the rerun of a push on a full disk stores its events twice

Status: fixed

**Found** by an independent tester of the operator's tools. A push of 500 lines without IDs failed after its commit. Its rerun could not write to `--state-dir`, stored all lines again and exited with status 0. Its warning speaks only of a further repetition. Release 0.2.0 does the same.

**Cause.** After an error of `State.Begin`, `beginState` in `cmd/lineal/pushlines.go` draws new IDs if the input fits one push, although the directory has the IDs of an interrupted one. `readInterrupted` also fails for one inaccessible file of any store. A successful push leaves its file to the next one, so a single push by root with the user's `HOME` makes the directory unusable for that user.

**Fix.** A push without IDs fails, and sends nothing, if its unusable directory has or may have an unfinished file of the store. An inaccessible file of another store is ignored. Resuming with the saved IDs was rejected: the push could not record its success, so a later, separate push of equal events would be taken for a rerun. The cost is that an unreadable file of the same store, such as one of root, blocks these pushes until it is deleted; the error names it.

**Test.** `TestRerunWithAnUnusableStateDirectoryStoresNothing`, which failed before the fix.
