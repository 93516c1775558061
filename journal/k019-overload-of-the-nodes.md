# K19: overloaded nodes starved devices

Status: fixed

**Found** in the runs of [the full fleet](full-fleet.md). The full size needs separate machines and was not run again. This attempt confined three nodes to one core, with Go devices that commit whole-store events. The machine had a load average of 70 to 130, so the generator was delayed too, and equal runs differ by a factor of several.

| Three nodes on one core | Confirmed events/s in each 10 s | Longest time without an outcome |
|---|---|---|
| 850 devices, offered up to 20,000 events/s | 13,700 to 24,100; the backlog drained within 10 s | Up to 34 of a store's 100 devices had none in a period of 10 s |
| Beside six busy loops, 1,350 devices, offered 10,000 | 4,400 to 12,700; drained within 30 s | 75 s, and 34 to 73 s in five shorter runs |
| The same with version 0.2.0, two shorter runs | 4,200 to 12,500 | 13 s after 30 s of overload, and 32 s after 50 s |

So the total rate did not collapse, and the backlog drained when the load fell. But single devices starve, and the store with 100 devices fell from about 1,000 to 18 events/s. Version 0.2.0 did better in both of its runs, which suggested a regression.

A quiet machine of 32 cores did not confirm that. In three alternating runs of the script, the longest wait was 59.7, 7.5 and 9.7 s with 0.2.0, and 7.9, 9.5 and 6.6 s at 24b18f9. So the script passes there, and fails where the devices lack processors too.

**What was seen.** Commits took 0.7 to 2.4 s on average, and some stores confirmed nothing for 10 s or more. A starved device was connected and had no error, while its store's other devices committed. Nothing refuses pushes for their delay: the queues are bounded by bytes, which this load does not reach. The timeout of an offer is at most 8 s.

**Failed attempts.**
- The guess was that the devices of a lagging node count as slow beside those of the leader's node. A threshold of 4 s while the links between the nodes are slow gave waits of 18 and 21 s in two runs. Versions that derived it from the timeout extension gave 60 to 96 s in four, against 60 and 65 s in two simultaneous runs without it. It was not kept.
- The guess was that the congestion window shrinks although the processors, not the links, are short. Without the signal of slow links, a device still waited for 55 s.

**Fix.** [Admission control](admission.md) bounds the delay of the admitted pushes, so that they finish within the offers' timeouts, and serves the waiting clients of a store in turn.

**Tests.** `TestSaturatedStoresDoNotDelayOthers` and `TestClientOfASaturatedStorePassesItsBacklogs`.

**Rerun.** `repro/overload/starvation-on-confined-nodes` held in three runs at a load of 80 to 220, with 8,500 to 11,900 events/s. The longest waits were 4.1 and 4.2 s in a crew, and 17.6 and 16.4 s in the depot; an earlier version had 5.5 and 29.8 s. The depot's waits are in admission: it gets the share of one store, about 250 events/s for 100 devices.

**A second cause.** On a slower machine, where the nodes carried only 6,000 to 9,000 events/s, that script failed again with a wait of 97 s. After [the window's redesign](slow-leaders.md) it had 28, 49, 66 and 75 s. The starved devices were connected and deferred: 400 of them waited at a leader that admitted 130 ms of cost a second, each with a batch of 2.5 ms and then its replays. Equal shares were right, but one round took most of a minute. A connection's batch now shrinks, by up to eight, while it waits over 2 s. Three runs then had 20, 25 and 28 s, at the same throughput, so the script's limit of 30 s is still near. The guess that bypassing pushes starve the queue was wrong: in simulated time, a share for the queue changed 6.9 s to 5.6.

**Not covered.** This does not show that [the full fleet](full-fleet.md) passes.
