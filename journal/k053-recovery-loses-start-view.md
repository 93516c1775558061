# K53: a recovery loses the app's start view

Status: fixed

An independent tester of recovery found it: the view lacked the app's catalog, and an acknowledged order that needed it was dropped.

**Cause.** The recovery snapshot replaces `Start`, and had no view.

**Fix.** In both SDKs it has the view from before the first event, from where a rebuild would take it: the option if that is usable, and else the storage.

**Test.** `TestRecoveryKeepsTheStartView` and "a recovery keeps the start view" failed without the fix. The original script and its control hold.

**Cost.** Go loads the start view at every `Open` and keeps it in memory, because the snapshot also works on a closed store. TypeScript already did.
