# A budget for a storm on a nearly full machine

## Problem
In a storm, live pushes should wait at most 250 ms more, or 500 in depots, and 99% of the devices should have caught up in 40 s. **The fleet's slice on five cores meets neither,** and the budget is unchanged. This follows [the lane's changes](storm-lane.md).

## Where the time goes
Six nodes on three cores of a busy EPYC guest, at scale 0.025 with the slice's kill and timing, and all five regional stores on one replica set. Cores by `perf`, in one run with the budget of 295ad549, which is described below:

| Part | Before | Handshakes, 3 to 11 s | Downloads, 19 to 43 s |
|---|---|---|---|
| Live work, with the uploads | 2.02 | 1.53 | 2.00 |
| TLS, HTTP and reads from peers | 0.25 | 0.61 | 0.30 |
| Checks of cursors, and reads from disk | 0.01 | 0.09 | 0.03 |
| Encoding | 0.01 | 0.15 | 0.03 |
| Sending backlogs | 0 | 0.04 | 0.22 |
| Garbage collection | 0.02 | 0.12 | 0.06 |
| First touches of heap pages, and the rest | 0.26 | 0.44 | 0.22 |
| Idle, or other processes | 0.42 | 0.05 | 0.15 |

Live pushes wait although catch-up has a budget, because the budgets are assured whatever is idle, and because much of a storm is charged to none: the heap's growth, the commits of uploads, and the returned devices' live traffic. Eight of the slice's ten regional stores hash to one replica set, whose nodes have a budget of 0.2 cores each, up to half of it for maintenance. That left up to 0.5 of five cores idle while devices waited. I did not raise it, since live events were late already.

## The limit
At scale 0.05, sending 11 GB takes 11 s, encoding 4.4, one handshake for each device 3.3, and the uploads about 6. Live work leaves 1.1 to 1.3 of the five cores, and the returned devices take 0.4 of that. So the storm needs about 25 s with no idle time at all, and 40 s at 90%. Poor links need 15 s, after their handshakes and the encodings.

## Options
A quiet EPYC machine, two loads side by side: scale 0.05, six nodes on five cores, eleven cores for the generator, no kill, the storm at 15 s and load until 58 s. Excess p99 in ms, for crews and depots. A first pair lost a fifth of its time to the host, and is omitted.

| Budget | During the catch-up | Crews' windows after the handshakes | Catch-up p50, s |
|---|---|---|---|
| Assured, as before | 1,368; 1,848 | 418 to 684 | 56 |
| Assured of at least one core instead of two | 660; 1,544 | 169 to 860 | 63 |
| The same, and 10 ms for a returning device instead of 6 | 708; 1,944 | 169 to 780 | 64 |
| Leave 12% idle, down to a quarter of the assured share, and 10 ms | 772; 1,752 | 193 to 884 | 70 |
| Leave 7% idle, down to a quarter (two runs) | 668; 1,096 and 932; 2,672 | 151 to 442, and 110 to 306 | 63, 49 |

The p99 was 76 to 83 s in all. I had cut the drain to 40 s, which ends at 83 s, and only the last run ended before that and passed. The others failed, presumably only for that; their reports are lost.

On the busier machine, 7% idle held the budget at its floor, with windows of 100 to 450 ms after the handshakes and a p99 of 75 and 84 s. I then built a milder version, 295ad549: 4% idle, down to half, by `/proc/stat`, and only while epochs have 32 ms. With the kill, in two alternating pairs:

| Budget | Catch-up p99, s | Excess p99 during it: crews; depots |
|---|---|---|
| Follows idle time | 52, 97 | 868; 788 and 1,768; 1,816 |
| **Assured** | 37, 54 | 366; 548 and 820; 540 |

The machine's speed changed between these runs, and the second pair has a smaller charge for returning devices. But the new budget won nothing, so **I reverted it.** Where live work alone fills the cores, half of the budget saves it 0.3 cores of 3, and maintenance takes over half of the rest. The encodings then got 0.05 cores, and most devices waited for them. My wrong guess was that the budget caused the late windows: the worst ones are the handshakes'.

| Not built | Reason |
|---|---|
| Threads with `SCHED_IDLE` | One that is descheduled in Go code stalls every garbage collection |
| Flush large, quiet stores every fourth epoch | It saves 3% of the cores, and costs those stores 64 ms |
| Touch the heap's pages earlier | It moves a cost that a process pays once, and so helps only a benchmark |

## What stands in the way
**Handshakes.** The crews' worst windows, of 0.6 to 2.4 s, are the storm's first two. Depots had up to 4 s there, and in one run 7 s later on, which I did not trace. A device dials a second node after 1 s, so any longer queue multiplies the handshakes, and a node without the store redirects it back into that queue. On the quiet machine, 2,500 devices made about 10,000 in 20 s, and little was downloaded meanwhile. The charge for a returning device sets that queue's length:

| Charge, ms | Duration, s | Handshakes for each device | Crews' first two windows, ms |
|---|---|---|---|
| 6 | 12, 12 | 3.4, 3.3 | 1,448, 924; 1,624, 1,288 |
| 1 | 8 | 2.8 | 1,864, 788 |
| None, and no loss of the burst | 6 | 2.7 | 2,352, 1,896 |

These are from the busy machine. The charge is now 2 ms, which is about its cost; with it they took 8 s. To keep every wait below 1 s, the slice would need 3.3 idle cores.

**The heap.** It is still growing 70 s into a process's life, by 2.5 GB in this storm, at 3 s for each GB in this virtual machine. That is as much as the storm's sends and encodings. The largest source of the storm's garbage is TLS handshakes, with 18%; no other has over 7%.

**The generator** took 4.2 to 4.9 of its five cores while devices downloaded, and was marked as a bottleneck in most runs at scale 0.025. With eleven cores at scale 0.05, its lag for crews was 6 to 21 ms at the p99, so it does not explain the windows above.
