# K454: an isolated node served a deleted store to a batched read

Status: fixed

**Found** by an independent tester. With `until_seq`, a replica answered `store-events` without its leader, so one that was cut off returned the events of a store that had been deleted meanwhile. No release had it.

**Fix.** Events follow a read barrier: one for each partition of a request, all at once. A request asks each partition's leader first. At first an empty range, which only checks a cursor, needed no barrier, so that an export could start while a partition had no leader. It could then miss a deletion, or confirm a cursor that a revival had removed. It now passes the barrier too, and an export with a cursor in such a partition waits at its start.

**Cost.** `bench/export -stores 10000` with three nodes and one worker, side by side with the old version:

| Version | Conditions | Lag p99, old; new |
|---|---|---|
| Barriers on the nearest replica | 8,000 events/s offered, on a machine with a load of about 200 | 1.4; 7.9 s, 1.0; 2.0 s, 1.2; 7.8 s |
| Barriers on the leader | The same | 3.1; 9.9 s, 1.7; 8.9 s, 2.0; 7.8 s |
| The same | 12,000 events/s, 7 cores for each side | 0.47; 0.54 s, 0.71; 0.76 s, 0.60; 0.93 s |
| The same | Nodes saturated by the pushes, at about 12,500 events/s | 0.9; 2.7 s (one run) |

The nodes' CPU time did not change beyond the noise. A follower learns of a commit up to 400 ms late, which was the guess for the first row's lag, but the second row refutes it as the main cause; the leader's own gain was not measured on quiet cores. A trace shows that the barriers of a request take 2 to 15 ms on unsaturated nodes, and up to 150 ms on saturated ones. A worker sends one request at a time, so it then falls behind, and more workers or overlapping requests would be needed.

An export now also waits for a partition that loses its majority between the feed's page and the read. Before, a surviving replica served it. Carrying such ranges over to later pages would remove that wait.

**Test.** `TestBatchReadServesNoEventOfAMissedDeletion` in `internal/server/node`.
