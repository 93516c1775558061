# K32: an unexplained stall, silent exits and a timeout

Status: fixed, as far as it can be reproduced

**Found** in the project's own measurements. Their logs were not kept. For each observation, a mechanism with the same symptom was reproduced at 0ceb210, but none is proven to be the original cause.

## A stall of 8.5 s with a silent leader

That cluster was also late without a fault, so one remaining node may have been degraded. An election's timeout allowed neither for the round trip nor for the other voter's disk, so campaigns interrupted each other. It now does ([K68](k068-endless-handovers-to-distant-node.md)). The longest time without a commit, in 12 simulated runs each:

| One remaining node | 0ceb210 | Now |
|---|---|---|
| Healthy | 1.1 s | 1.1 s |
| Syncs in 300 ms | 3.1 s | 2.2 s |
| Syncs in 900 ms | 8.7 s | 5.8 s |
| Sends with a delay of 300 ms | 4.1 s | 2.3 s |
| Sends with a delay of 900 ms | 7.9 s | 4.7 s |

The rest is the election's own sequence of syncs and round trips. `TestFailoverBesideASlowDiskTakesFewSyncs` failed without the disk's share.

## Processes that ended without output around a SIGSTOP

The kernel sends SIGHUP to a process group that becomes orphaned while a member is stopped. A stopped `lineal serve` whose parent exited died of that signal without a log line. Without the SIGSTOP it kept running. A Go test process has the same default action.

`lineal` now treats SIGHUP like SIGTERM, unless it was started with `nohup`. The same experiment then logged the shutdown and exited with 0. Test: `TestServeShutsDownOnHangup`.

## A timeout of `TestSmallestBudgetServesTheLargestPush`

With `-race`, on one core that it shared with 13 busy processes, the test failed at 0ceb210: the push of 4 MiB exceeded the fixed 5 s and got 503. That timeout now grows with the size ([K115](k115-large-push-stops-slow-cluster.md)). Beside 12 busy processes the test then passed, in 50 s. Each is one run.
