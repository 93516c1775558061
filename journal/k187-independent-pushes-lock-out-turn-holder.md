# K187: pushes with empty scopes kept a turn's holder from pushing

Status: fixed

**Found** by an independent tester of the queue's fixes. On a node of 128 MiB, 150 writers pushed events of 30 KB with `"conflict_keys": []`. A whole-store writer got 503 for each push with its token, and made no commit in 30 s, in 2 of 2 runs. Beside small pushes it made 13. Release 0.2.0 gave it 2.

**Cause.** As in [K118](k118-turn-waiters-lock-out-turn-holder.md), but for pushes without `wait_for_turn`. They wait behind the turn, and filled the store's share of `request_bodies`.

**Fix.** Such a push moves its memory to `turn_waiters` too, if its body has a reservation. A small one stays, so that waiters cannot cause its refusal.

**Tests.** `TestIndependentPushesWaitAmongTheTurnWaiters` failed before the fix.

**Rerun.** The script held, with and without its control: 14 commits. So it did with events of 100 KB.

**Cost.** Large pushes with empty scopes share their memory with those that wait for turns.
