# K42: a Go device permanently lacks events after a kill during a snapshot download

Status: fixed

An independent tester of the SDKs found it. A device that was killed inside a slow `OnConfirmed` was later live with 8,500 of 11,000 events in its view.

**Cause.** A new checkpoint started at the machine's cursor, which is ahead while a callback runs. The download opens checkpoints from other goroutines.

**Fix.** A checkpoint starts at the cursor of the last delivered effects, so any goroutine may open one, and the special case for `CallbackCursor` is gone. Outcomes are stored as deferred until `OnOutcome` has returned for each. Before, one failing call made the next `Open` repeat all completed calls of its batch.

The suspicion that `beginSession` installs a snapshot past a failed callback did not hold by reading: a callback fails for good only once sync has stopped, and no session begins then. The test has that case too.

**Tests.** `TestSnapshotNeverTakesTheCheckpointPastACallback` and `TestCheckpointCoversEachCompletedCallback` in `client`; both failed without the fix. A first version of the former passed, because the previous checkpoint was still open. The original script: 0 of 5 devices lack events; the control holds.

**Cost.** One more row update for an outcome whose call outlasts a checkpoint. No change of format.
