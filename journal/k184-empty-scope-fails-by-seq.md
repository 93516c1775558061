# K184: an event with an empty scope committed at a `seq` on which its reducer failed

Status: fixed

**Found** by an independent tester of the SDKs, in both SDKs and without a fault. A reducer refused an event above `seq` 5. An offline device committed one with the conflict keys `[]`, and connected to a log of 3,000 events. The event was committed and stopped every device (C4), in 2 of 2 runs. Release 0.2.0 did the same. With a key, it was refused.

**Cause.** The probes of [K78](k078-replay-without-seq.md) left out the empty scope. Such an event depends on no other, but its own `seq` is as uncertain as that of one with keys.

**Fix.** Both SDKs probe every event whose scope is not the whole store. The limits of those probes apply to it too.

**Test.** `spec/scenarios/predicted_seq_empty_scope.txt`. It failed without the fix in both SDKs.

**Rerun.** The script and its control hold. With four other writers, none of 109 such events was committed above its maximum.

**Cost.** Go runs the reducer several times for each replay of an event with an empty scope, as for one with keys; TypeScript only if the reducer reads `seq`. It was not timed.
