# K152: an event committed below its predicted `seq`, where its reducer failed on every device

Status: fixed

An independent tester of the SDKs found it, in both SDKs and without a fault. A reducer refused a reminder before a minimum `seq`. One was confirmed too early, and all five devices stopped on it. It was a gap in the fix of [K78](k078-replay-without-seq.md).

**Cause.** The prediction counts every queued event, but an event with keys can pass those with other keys. The probes tried only higher values.

**Fix.** Both SDKs also probe the `seq` after the cursor, which is the lowest possible one. So the probes find a threshold in either direction. That run has the limit of view accesses of [K139](k139-seq-probe-hangs-reducer.md), because the view may hold higher predicted values.

**Test.** `spec/scenarios/predicted_seq_lower.txt`, for both SDKs; Go did not widen the event without the fix. In `predicted_seq_own.txt`, a refusal that a lower `seq` would avoid is now widened too. The script and its control hold.

**Cost.** One more run of the reducer for an event with keys that follows an unconfirmed one. TypeScript needs it only if the reducer reads `seq`.
