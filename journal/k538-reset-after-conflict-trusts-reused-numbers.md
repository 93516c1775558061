# K538: a reset beside a conflicting history trusts reused numbers

Status: fixed

**Found** by an independent tester of replication, from reading `FindLosses`.

**How it showed.** One replica had stopped with a conflicting history, and a second then lost its disk. `accept-data-loss` continued from the third, which had reused sequence numbers. A read with one of those numbers from the lost history got 200 and skipped events.

**Script.** `membership/reset-after-conflict-trusts-reused-numbers`.

**Cause.** `FindLosses` reports a conflict only for a group that can continue by itself. In a stopped group, the diverged replica counts as an ordinary lost one. The first term after the reset then selects `CutAtHead`, although the conflict shows that numbers below the head have named other events.

**Fix.** A reset beside a diverged replica deletes the stored epoch in the write that starts it, so the first leader cuts every store at 0. A conflict on a node that is gone stays unknown.

**Test.** `TestResetBesideAConflictTrustsNoNumber` in `cmd/lineal`.
