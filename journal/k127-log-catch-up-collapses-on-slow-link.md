# K127: the catch-up from the log collapsed on a slow link

Status: fixed

**Found** by an independent tester of histories. At 20 Mbit/s, a node that lacked 73 MiB had not caught up after the link had carried 245 MiB.

**Cause.** Each group could have 8 MiB in flight on the live connection. The ping behind them expired, and the queue was discarded and sent again.

**Fix.** [K115](k115-large-push-stops-slow-cluster.md) keeps the connection. Envelopes now also acknowledge each other, and a send window for each peer admits what the link carries in a round trip plus 0.5 s. Other appends wait in a fair queue, and no old entries are read while it is long. A peer of release 0.2.0 acknowledges nothing and gets no window.

`/readyz` used to answer 200 from 30 s after a start, even during the catch-up. It now waits for every replica that is catching up with a leader.

**Failed attempt.** The window first counted an acknowledged envelope in full, however long it had taken. With messages of 1 MiB the queue then reached 2.7 s.

**Test.** `TestReturningNodeCatchesUpAtTheRateOfItsLink` and `TestCatchUpOfOneGroupDoesNotStopAnother` failed before the fix. `TestStartupLastsWhileAReplicaCatchesUp` covers the rule of `/readyz`.

**Rerun.** The script held with and without its control: 73 MiB in 32 s. Meanwhile `/readyz` answered 503, and the status named the node and counted its replicas.

**Cost.** After an idle period, a burst above 256 KiB to one peer takes more round trips while the window grows; this was not measured. The waiting appends take up to a quarter of the limit on Raft entries.
