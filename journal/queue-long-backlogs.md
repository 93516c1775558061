# Long backlogs of the rebase queue

## Problem
In the first [full fleet](full-fleet.md) in store scope, four of 50 depots fell behind and never recovered, and one did not drain. The depots' p99 on fast links was 46 s,
although the median depot had 2.3 s. The generators of the six worst had 0.2 to 0.9 idle cores and lagged by 0.4 to 4 s. One used 2.0 cores
while it kept up, and 2.9 with 280,000 pending events, at a lower rate of commits. So the work for each commit grew with the backlog.

## Method
A depot with TLS and 1% SDK devices, with its generator on one core and a burst at the start that leaves 28,000 or 54,000 events pending. A temporary build counted
each device's replay steps, and logged the leader's queue every 100 ms. Two variants ran side by side on a busy machine, whose speed varied by a factor of two
between pairs, so only the rows of one pair compare. Counts vary less.

`bench/contention --stall-share 0.2,0.2,0.2` stops each node for that share of the time, in stalls of 50 to 700 ms. With `--server-delay 15ms --flush-interval 32ms` and a share
of 0.25, it gave a p50 of 2.1 s and a p99 of 12 s, where real processes under SIGSTOP had 2.1 and 9.7 s.

## Causes
| In a backlog | Measured |
|---|---|
| A device pushes up to ten times a second, although the events then wait for seconds. Each push applies the queue and its whole chain again | 960 pushes, 950,000 foreign and 86,000 own steps a second |
| A device has up to 660 events in flight, of which 47 enter at a time. Each offer replays all of them, behind the whole queue | 64,000 own replays a second, for 1,800 commits |
| With late devices, up to 200 of 300 chains count as slow, and each gets ten probes a second | A third of all answers |
| The window holds one second of a depot. Stalls make the rounds longer than that, although links and devices are idle | Probably three other depots, with p99s of 5 to 8 s beside idle generators |

## Changes
**The leader sends a `Deferral`** once two windows are unproposed. Admission already used that message, and it makes a device keep one push of 16 KiB in flight, which is about
one entry. So the SDKs needed no change, and those of 0.3.0 ignore it. Slow links are exempt, because they enter only once in a slow phase.
Both SDKs now also skip the rest of the queue when no push can follow an answer.

**Probes** are 500 ms apart during a backlog, except in the chain's slow phase.

**The window extends** to one window for each 400 ms of its oldest event's age, up to three.

| Pair, with the generator on one core | Events/s | Pushes/s | Foreign steps/s | Own steps/s |
|---|---|---|---|---|
| First pair: before | 1,822 | 962 | 1,570,000 | 150,000 |
| The deferral and the skipped queue | 2,078 | 77 | 680,000 | 22,000 |
| Second pair, whose backlog drained: the same | 2,473 | 912 | 1,320,000 | 16,000 |
| That with fewer probes: 49 a second instead of 163 | 2,525 | 712 | 1,440,000 | 14,000 |

The probes' gain in throughput is within the noise. In the model, with stalls of 0.2 on each node and eight seeds, all changes took the fast links' p50 from 1.7 to 1.1 s and their p99 from
6.0 to 3.9 s. That gain is the extension's: with stalls of 0.25, the deferral and the probes alone left the p99 at 8.8 s against 7.8.

## What failed
| Idea | Result |
|---|---|
| A window of three times the size | At twice a depot's rate, the fast links' p99 fell from 9.9 to 1.5 s. At four times, the store committed 7,100 events/s, more than a poor link carries, and those had no outcome for 50 s. So the extension ends at 2,900 events/s |
| Extending by age alone | My first guess at the fleet's failure, from the model. With a saturated generator, each answer then took 4,500 steps and the store committed 850 events/s. So it also ends while most devices are late |
| No extension while the links between nodes count as slow | Stalls of 0.15 set that flag for good, so the real window never grew. The model has no such flag |
| No further offer while an entry ahead awaits its first answer | 30% fewer answers, but 1,979 events/s against 1,914, and 2,015 against 2,030 with the extension. The longer rounds cancel the gain |
| A replay that stops at the device's last queued event | Half the own replays, but pushes then took 30% of the generator. The deferral gives both without changing the protocol |
| Not counting the leader's own stall against its offers, after which it evicts 40 to 60 chains | With stalls of the leader alone, a p99 of 2.0 s against 2.4. With stalls of all nodes, 2.8 s in both |
| Offer timeouts of 600 ms more than a round trip, instead of 200 | 2.9 s against 3.8 with stalling followers, but 1.8 against 1.35 without. Sparing only the devices of a silent node might get the first without the second; it was not built |

## The first slow phase
With the deferral, the longest wait at four times a depot's rate ([O5](queue-overload.md)) rose from 10.7 to 17 s in the model. The leader no longer sees the whole backlog, so its first
slow phase was shared. Poor links fell 6 s behind during it, and the next phase ended before they had caught up.

| A slow phase is also exclusive | Longest wait, median (maximum) of eight seeds | Cost |
|---|---|---|
| For 5 s after a deferral | 10.2 s (18.1) | A backlog that would end in 1.5 s pauses for 4, which fails the test of the recovery |
| From the second phase with deferrals | 16.8 s (18.3) | |
| As soon as links are late and the store commits 2,900 events/s | 10.8 s (11.4) | At twice the rate, 3,240 events/s against 3,500 before |
| The same from 3,800 events/s | 11.1 s (12.8) | 3,510 at twice the rate |
| The same from 4,500 events/s | 11.7 s (15.4) | 3,550 |

The threshold is 4,000.

## Result
41feed42 against ea7a1149 on a quiet machine, alternately, with TLS and 1% SDK devices. Its host took CPU time during the first round of the old version, which has the first seeds of each row.

| | Before | After |
|---|---|---|
| Four times the rate for 20 s: longest wait without an outage, s, for nine seeds | 14.4, 16.6, 11.4, 10.1, 19.2, 14.8, 23.3, 18.0, 11.7 | 13.1, 12.3, 9.7, 6.6, 17.0, 10.2, 21.2, 14.2, 8.0 |
| The same: median of the p50, s; of the drain, s | 9.3; 21 | 10.4; 19 |
| The same: median cores of the generator; CPU seconds of the nodes | 2.63; 37 | 1.79; 32 |
| A generator on one core, after a burst of 28,000 events: p50 of 55 s, s | 26.5, 7.0, 14.0 | 9.5, 2.9, 2.1 |
| The same: drain, s | Over 12, 8, 12 | Over 12, 3, 2 |
| 20 Mbit/s on each node for 20 s: p50 of 55 s, s | 12.4, 14.7, 7.2 | 9.0, 12.5, 8.3 |

In the second full run, which had these changes but for the last section, every depot recovered. Their p99 on fast links was 4.1 s, and 1.9 s outside the faults and the storm.
The median depot had 1.7 s, and 36 had under 3 s. That run also gave the depots' generators more cores, so it does not show the changes' own gain.

The third run (8b9d4c36) passed, but its depots had a p99 of 11 s. The five worst had generators that took 3.8 to 4.7 cores, against 1.5 to 2.5 in the second run, and lagged by up to 1.1 s.
I assume slower hosts, and have no profile. The worst held 60,000 to 76,000 pending events for 220 s and then recovered: the backlog now levels off, but drains only with spare processors.

## What stands in the way
- **The fleet's 3 s.** Five depots had a p99 over 10 s beside idle generators. The worst fell behind from 200 to 380 s. In the storm, the machine whose queue matches that was at its host's limit, with 3.2 busy
  cores and commits of 60 to 160 ms, and the queue had 6 to 18 evictions a second instead of 4. After an eviction every device behind it needs another round trip, so a saturated node
  costs a whole-store event several times what it costs one with keys. Its backlog outlasted the saturation by 100 s, and I did not trace why.
- **The 15 s of O5.** The model repeats both missed seeds, with 15.3 and 14.8 s. Each is a poor link that has just stalled for 4 to 7 s. It must then download the log at 4,900 events/s, while the store
  commits 3,500 on average and 8,000 in a fast phase. Only a lower throughput for all would shorten that.
- **The generator.** A healthy depot takes 1.35 cores, or 2.2 µs for each delivery. Replays are 29% of that and system calls 14%, and no other function has 4%.
- **The slice in store scope** (`fleet_slice.json --scale 0.05`, six nodes on six cores) passed its checker in one quiet run, with a depots' p99 of 12 s. Their excess p99 was 1.3 s without a fault, 4.7 s in the storm
  and 13 s in the worst window. The nodes used 5.8 of their six cores over the whole run, beside an idle generator, which leaves nothing for the kill and the storm.
