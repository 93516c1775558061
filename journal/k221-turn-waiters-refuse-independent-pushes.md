# K221: waiters for a key caused the refusal of small pushes with empty scopes

Status: fixed

**Found** by an independent tester of the queue's fixes. On a node of 128 MiB, 500 writers waited for turns on one key. Beside them, 120 sensors pushed small events with `"conflict_keys": []` at once, twice a second. No turn delayed those, but 586 and 778 of 2,400 got 503 (S4, L6). None did with 100 writers, or before the fix of [K210](k210-small-independent-pushes-fill-requests.md).

**Cause.** In a burst, that fix moved such pushes to `turn_waiters`, where the writers had filled the store's share.

**Fix.** They move to a separate use, `independent_pushes`.

**Test.** `TestTurnWaitersDoNotCauseTheRefusalOfABurstOfSmallIndependentPushes` failed before the fix.

**Rerun.** All 2,400 pushes got 200, in two runs and in the control. K210's holders kept their 8 commits in one store and 96 in twelve.

**Cost.** One more value of the metrics' label `use`.
