# Two silent wrong answers that an app could cause

## Conflict keys that miss a read

The server checks a replay only within the event's keys. If `rebase` reads more, the event commits on a stale decision, and nothing showed that.

| Option | Result |
|---|---|
| Compare the view keys that `rebase` reads with the conflict keys | Not possible: the two name different things, and nothing maps one to the other. |
| Report if a value that `rebase` has read has changed before the confirmation | It needs each replay's read set, and reports reads that decide nothing. |
| Run `rebase` again on the confirmed view just before the event, and compare with the log | Chosen. It reports exactly the wrong decisions, and keeps no state. |

The event is in the log by then, so the check can only report: in the outcome's reason, a count in the status, and the device's last error for operators. It covers only events that this process has pushed, because an earlier one may have run another version of the app. A drop needs no check: it has no effect, so it is right as of the view that it was decided on.

**Cost.** One more call of `rebase` for each own event with keys. In Go, with a `rebase` that reads one key and payloads of 300 bytes, the check took 163 to 175 ns for an own event and 7 to 8 ns for another client's, in three runs. TypeScript was not measured; it reuses a lookup that each event already had.

The harness and the simulator do not count that call as a replay. The apps of `internal/harness/interop` at first did, so their check of P6 missed a skipped replay with an equal result. They now recognize the call by its view, which is that of `queryConfirmed`, and also require that no decision is reported as stale.

## A snapshot for a reducer that depends on the user

Once a worker ran, every device with its reducer version took its view. A device cannot verify a snapshot without the events that it skips, and `reducerVersion` must default to 1. So the app now states the fact, with `isViewShared`. A positive `minSnapshotBacklog` already asks for snapshots, and counts as that statement. An app that sets neither reads the log, which is slower and right.

## Tests

`spec/scenarios/stale_decision.txt`, `TestConflictKeysThatMissAReadAreReported`, `TestOnlyASharedViewComesFromASnapshot`, and their twins in `view.test.ts` and `snapshots.test.ts`.
