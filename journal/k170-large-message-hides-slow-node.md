# K170: large messages hid a node's slow network

Status: partly fixed

**Found** by an independent tester of replication, as a regression of [K115](k115-large-push-stops-slow-cluster.md). Only one of three nodes was slow:

| Fault | 0.2.0 | After K115 | Now |
|---|---|---|---|
| It sends 2 Mbit/s and gets a push of 4 MB: time without a commit in its other stores | 1 s | 33 s | 3 s |
| The same among five nodes | 2 s | Not measured | 3 s |
| It receives 0.5 Mbit/s, and both peers send it 1 MB: time until `/readyz` fails | 1 s | 32 s | 2 to 3 s |

**Cause.** The bytes of a large message counted as contact, and its link had no delay measurement until it had arrived.

**Fix.** The duration of a message cannot tell one slow node from a cluster whose links are all slow, where an eviction would only repeat the transfer. Both ends of a blocked link now test the bandwidth of their other links. One that finds a much faster link tells the other end over the bulk connection, and that end scores the blockage as delay. An evicted node tells its followers, whose election timeouts then run.

**Failed attempt.** Scoring only the blocked links left five nodes without a commit for over 30 s, because small probes still passed on the slow node's other links. Those links now count with the delay of their own tests.

**Limits.** One blocked link evicts nobody while another is free, so a large push through a slow node delays that node's traffic to one peer. Beside a node of 0.2.0, the slow leader was replaced after 6.5 s, in one run.

**Paused leader.** A leader that was paused, or stopped receiving, during a transfer at 5 Mbit/s was replaced after 3.6 to 4.5 s, where 1 s is promised. The kernel went on sending megabytes from the socket's buffer, and those bytes count as contact. Ignoring them would bring K115 back. A live connection now leaves at most 128 KiB unsent in the kernel, except on Windows. In [the script](../repro/replication/paused-leader-during-slow-transfer/README.md), the failover took 3.0 and 3.6 s before that, and 0.9 to 1.1 s in four runs after it. `TestKernelHoldsLittleUnsentDataOfALiveConnection` failed without the limit. A backlog now reaches the limit of the node's own queue sooner.

**Open.**

- A proxy or tunnel between nodes that buffers megabytes still delays that failover. `TestKnownBugLeaderPausedDuringASlowTransferIsReplacedLate` measures 4.5 s of simulated time. The limit does not affect a leader that only stops receiving.
- When a 4 MB entry fills a real 5 Mbit/s queue that drops packets, its sender is usually evicted once the first copy has arrived, also if all links are that slow: in 4 of 5 runs before this fix and 3 of 5 after it, and the other two also had elections. This has no test, because the suite's links drop no packets when they are full. With the script's links, whose queue holds 100 ms, three runs with the limit on unsent data had no election in the store's partition. The earlier setup was not repeated.

**Test.** `TestFollowersReplaceASlowLeaderBehindALargeEntry` took 41 s without the fix, against a limit of 25 s. `TestSlowNodeIsEvictedBehindLargeMessages` and `TestLargeMessagesAloneEvictNobody` cover the rules.

**Rerun.** The script held with and without its control. With all links at 5 Mbit/s, pushes of 4 MB got 200 without an election, among three and five nodes.

**Cost.** While a message blocks a link for over 0.5 s, 256 KiB on each free link. A push of 4 MB over links of 5 Mbit/s took 6.8 to 7.1 s instead of 6.5 s.
