# K54: a recovered event is dropped while the log still lacks its dependency

Status: fixed

An independent tester of recovery found it: a backend pushed `order-2` again before `order-1`, and a device dropped the completion of `order-1` in between.

**Cause.** The recovery snapshot listed only each client's last event between two own events, and its arrival settled that client's earlier ones. That holds for an SDK, which pushes in order, but not for an HTTP writer.

**Fix.** Both SDKs list every retained event that preceded an own event, and each settles only itself. Keeping the shortcut for IDs that an SDK has generated was rejected: an operator may push those again over HTTP too.

**Test.** `spec/scenarios/recovery_order.txt`, for both SDKs; Go pushed the event early without the fix. The original script and its control hold.

**Cost.** The stored list has an entry for each retained event (`RetainedSize`, 1 MiB), and is written again while they arrive. If another device's recovery drops a predecessor, an event that does not apply now waits for the timeout, where that device's next event used to end the wait. A snapshot that 0.2.0 has made keeps its shorter list.

## A second recovery undercounted the lost events

`UnrecoverableCount` fell for every own event in the range of the discarded sequence numbers that was not pending. New commits of an earlier recovered storage lie in that range: 1 was reported for 3 lost events. The discarded events preceded all pending ones, so the range now ends at the first pending event in the log (`spec/scenarios/recovery_count.txt`). Events that a copy of the storage commits before that one can still lower the count.
