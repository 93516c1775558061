# Isolation from large pushes and reconnect loops

All runs used three nodes with `GOMAXPROCS=3` and one disk, on a 32-core machine with a load average of 50 to 200, and a throw-away generator. "Released" is commit 4a471a4. Each figure is one run.

## Large pushes

100 writers each pushed an incompressible event of 1 MiB as soon as the last was confirmed. For 5 s, a probe made small HTTP pushes to ten other stores. Alone, it had a p50 of about 3 ms.

Fair shares of memory did not help. They decide who is refused, but all admitted bytes are ahead of a small push in the loop, the links and the write-ahead log. 100 MiB at 40 MiB/s are 2.5 s.

| The probe's p50 in ms, and large events/s | HTTP, 100 stores | Go SDK, 100 stores | HTTP, one store |
|---|---|---|---|
| Released | 3,189, 37; 2,514, 43 | 5,002, 33; 3,787, 24 | 54, 58 |
| With the memory account | 3,939, 46 | 2,877, 31 | 47, 59 |
| A window of two such pushes for each node | 115, 44 | 226, 28 | 74, 65 |
| Of one (512 KiB) | 33, 72 | | |
| **And a pause under overload** | 5.5, 34; 7.2, 24 | 6.3, 32; 10.3, 23 | 5.8, 35 |

The figures in seconds have only one to three samples. The last row's p99 was 32 to 52 ms.

I expected the window alone to suffice. But one push from each node keeps the disk busy all the time, and a small push meets one at every stage. The pause costs about half of the large writers' throughput, and more of their HTTP pushes are refused (99 and 122 in 7 s, against 33 and 40). It applies only while 8 MiB wait on one node, which a single connection cannot cause.

The catch-up lane was not tried: it reacts to processors and the network, not to the disk.

A gateway gets no result for a WebSocket push. So the window is released by a `Restart`, by as many bytes of the store's updates, or by a timeout. The timeout is proportional to the size, so that uploads that wait in a rebase queue do not block it. 100 devices that uploaded 600 whole-store events each to five stores took 3.3 to 4.7 s with the window, 4.2 to 4.8 s without, and 3.2 to 4.9 s with a quarter of the timeout (four simultaneous runs). Two earlier runs had 6.3 and 6.6 s with it, and 4.7 and 5.1 s without.

Imports and the replacements in a `Replay` bypass the window. It belongs to the receiving node, so in a large cluster one leader can get a push from every node at once.

## Reconnect loops

Eight clients reconnected without a delay, about 3,000 times a second, while another made 100 attempts. They shared one token bucket.

| Loops | Refusals: released | With ranks |
|---|---|---|
| Fixed client IDs | 53 | 0 |
| A new client ID each time | 48 | 0 |

A limit for each client fails against changing IDs, and one for each address refuses everybody behind a proxy. Ranks only order the attempts, so the rate stays the same. A loop that changes its client ID and shares store, token and address with a new client cannot be told from it.
