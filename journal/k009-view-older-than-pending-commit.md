# K9: after a reload, the view could be older than the one on which a pending commit was made

Status: fixed

**Found** in the work on the [dispatch board](dispatch-board.md).

**Cause.** A connected device stored a commit at once, and the view about 200 ms later. After a crash in between, only a node could supply the missing events.

**Fix.** In both SDKs, a commit on an unsaved view shares its transaction with a checkpoint.

In Go, a checkpoint could not pass a running `OnConfirmed`, and the commit cannot wait for it, because the callback may be the caller. The checkpoint now stores the callback's position beside the view, and the next `Open` repeats the call from the retained events.

**Test.** `TestCommitOfLiveStoreIsDurableWithItsView`, with and without a running callback, and "a commit of a live store is durable with the view that it was made on" in `sqlite.test.ts`. They open a copy of the open files. All failed before the fix.

**Cost.** In Go with SQLite and one in-memory node, a commit and its confirmation took 1.26 ms instead of 0.97 ms (medians of 3 runs of a sequential loop, AMD EPYC). TypeScript was not measured. In Firefox such a commit has several writes, so [K25](k025-stopped-tab-blocks-commits.md) applies to it.
