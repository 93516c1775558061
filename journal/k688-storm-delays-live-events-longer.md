# K688: a storm on nearly full nodes delays live events longer than in 0.4.0

Status: open

**Found** by [the benchmark against 0.4.0](limits-benchmark.md).

**Symptom.** In the slice in key scope, the crews' excess p99 during the storm is 1.6, 9.5 and 3.7 s, against 1.1, 0.4 and 0.5 s. Its first 10 to 15 s are the worst, with 4.5 to 12.5 s. One run also had 19 s later on. The catch-up itself is shorter.

**Cause.** Not traced. In store scope, 1390e476 had 0.3 to 0.45 s, where d674ab15 has 0.7 to 3.0. Between them, [the budget that follows idle time](storm-budget.md) and [the hints](failover-handshakes.md) were reverted, on the evidence of smaller and noisier runs, and the push window changed. The lower charge for a returning device admits handshakes faster, and the push window may then shrink as in K686.

**Test.** None. `scripts/bench-limits.sh slice_keys 0-4 6-21` shows it.
