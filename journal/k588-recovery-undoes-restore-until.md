# K588: A device's recovery commits the events that `restore --until` has removed

Status: partly fixed

**Found** by an independent tester of the documented workflows. A device cancelled three jobs by mistake, and an operator revived the store with an earlier `--until`. After `recover()`, all three were cancelled again. Script: `adoption/recovery-undoes-restore-until`.

**Cause.** Nothing recorded that the events were removed on purpose, so the device took them for lost.

**Options.** They were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| `history_mismatch` names the revival's cut, and the SDKs keep later events unresolved | It needs new SDKs. After a later real loss, a device cannot tell the new events from the removed ones. A device that has missed a confirmation gets no mismatch, and pushes the event again. |
| A tombstone for each removed event | It is exact, and needs no new code outside the restore. But the operator could never restore those events again, and a backend could not push a corrected event with its old ID. |
| An annotation for each removed event, which only devices' pushes meet | Chosen. |

**Fix.** `restore --store --until` writes `eventlog.NewRemovalKey` for each event that it leaves out, unless it copies the store or the store has later events. Like every annotation, that is replicated, archived and backed up. The sequencer refuses a device's push of such an event, with `wire.RemovalRefusal` and without a tombstone. Both SDKs, also those of 0.4.0, keep a refused event of a lost history as unresolved. An event that was still pending gets the outcome `refused`.

**Cost.** The restore writes one key for each removed event, 128 at a time, and they count like dropped IDs. Removing 200,000 events took 5.3 s in one run, with three nodes on four cores of a busy machine. A lookup of IDs in a store with tombstones takes one more seek, and in a store with removals a second search. Neither was measured.

**Limits.** The restore knows only the events of its source, so those after a backup, or lost by `--without-copy`, still return. The annotations alone start no new timeline, so that the operator can choose a later time without `--timeline`. The archive [adds them to the old timeline](restore-point.md).

The server alone cannot close that gap. The deletion has erased those events' IDs, the source lacks them, and a recovery pushes them like any pending event. A fix needs the first option, in which the device learns the cut.

**Test.** `TestRecoveryKeepsRemovedEventsUnresolved`.

**Expected failure.** `TestKnownBugRecoveryCommitsRemovedEventsThatTheBackupLacks` shows the events after a backup.
