# K18: in store scope, a depot committed almost nothing while its nodes lacked bandwidth

Status: partly fixed

**Found** by the developers in several fleet runs, and reduced to a script by an independent tester of overload. With each node limited to 20 Mbit/s, `depot.json` committed 0 to 9 events/s in store scope, and about 100 in key scope.

**Cause.** Every device downloads the whole window of the queue before the events at its end can commit. That traffic took the bandwidth that Raft needed. After each election, all devices uploaded their backlogs and downloaded the window again, which caused the next one.

**Fix.** The window [follows what the network and the devices carry](../docs/contention.md#overload). Both SDKs restart a stalled chain with 4 KiB, and a node without a leader sends no large queue to the devices that connect.

**Failed attempt.** The first version took every slow link between nodes for congestion. A constant delay of 300 ms then shrank the window, which could not help.

**Rerun.** The script held: 103 events/s in store scope, and 102 in its control, in key scope.

**Recovery under load.** `depot.json` at 2,000 events/s on real processes, with a disturbance of 20 s. The machine had 32 cores and a load average of 50 to 120. A healthy depot had 1,100 to 3,100 pending events there.

| Disturbance | Pending at the peak | After its end |
|---|---|---|
| 20 Mbit/s on each node, two runs | 40,400; 40,500 | 1,800 after 45 s; 4,500 and falling after 75 s, with a generator that lagged by up to 1.2 s |
| 300 ms of delay on each node | 22,500 | 2,600 after 45 s |
| The devices' process stopped for 180 of every 200 ms | 43,200 | 1,600 after 45 s |

**Second fix.** A backlog now alternates between fast and slow links, and the window grows with a constant delay of commits: see [the queue under overload](queue-overload.md).
At four times a depot's rate, the longest wait of a connected device fell from 22 to 17 s on real processes, and from about 38 s to 12 to 17 s in virtual time.

**Third fix.** The second fix had replaced this bug's test by one that first cleared the controller's memory, and that expected the failure otherwise: after a fast commit, the window took 5 to 10 s to grow. That caution is needed only on slow links between the nodes, where the delay may be a queue. Without them, the window now follows the fastest commit of 1 to 2 s. `TestBacklogDoesNotGrowWhileRoundsAreSlow` has the steps and the bound of the test in 02d9d12f.

With 100 ms of delay on every node for 35 s, on a quiet machine, alternately, with seeds 9501 to 9503, both versions kept the depot's rate. The largest backlog in samples every 10 s went from 10,200, 7,800 and 6,600 events to 6,600, 7,800 and 4,200, and the p99 from 8.4, 8.1 and 7.3 s to 6.3, 8.5 and 4.3 s. The new version also had [fewer flushes](queue-flushes.md). The earlier 1,430 events/s came from a generator that lagged by 684 ms.

**Fourth fix.** A long backlog now stays on the devices, so their work for each commit no longer grows with it, and the window extends while nodes stall: see [long backlogs](queue-long-backlogs.md).

**Fifth fix.** [The window follows the rate of commits](queue-window.md), so it also grows for slow devices and on slow links.

**Still open.** A poor link that stalls for several seconds during an overload can wait over 15 s. A depot keeps up with devices that need 60 µs for each event, but not with 150 µs.

**Why the expected failure passed.** The test ran only seed 9, and the changes for [progress](queue-progress.md) gave that seed another course: 11.9 s instead of 17.2. The bug was not gone. With the seeds 1 to 24, 0.4.0 has two waits over 15 s, and so has the present code. The version between them has none there, but one of 17.1 s among the next two seeds. The test now tries 36 seeds, with the same limit.

A larger window alone had not helped. In `bench/contention`, twice the window changed the backlog after 20 s from 9,900 to 7,600 events at 150 ms for each hop, from 34,100 to 28,200 at 600 ms, and from 27,000 to 26,200 with devices that need 200 µs for each event. It was not kept: [with such devices it doubled the fast links' p99](queue-tail.md#what-failed).

**Tests.** The three tests of the window in `sequencer/congestion_test.go` fail if it keeps its full size. `stalled_upload.txt` covers both SDKs. `TestBacklogShrinksUnderLoadAfterADisturbance` guards the recovery in virtual time. `sequencer/backlog_test.go` covers the phases, and `extension_test.go` the growth.

**Cost.** After a stall or a congested election, the window takes several rounds to regain its size. Devices of earlier releases still upload their whole window after each election.
