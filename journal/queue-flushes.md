# Flushes of a long rebase queue

## Problem
A depot in store scope took 21% more of the nodes' CPU time than with 0.3.0. The guess was that short epochs send more frames, and the counters confirm it: the nodes wrote 22,600 envelopes a second to 300 devices, of which 2,500 were offers. So each device got about 70 frames a second, for events that wait 300 ms in the queue. Flushes were 38% of the profile, three quarters of that in socket writes, and the sequencer was 11%.

## Change
A queue of at least 100 events is flushed once an eighth of it is confirmed, or after four intervals and at most 40 ms. By Little's law that adds about a sixteenth of an event's time in the queue, whatever the links are, and the burst that follows a slow link's answer leaves at once. An event that bypasses the queue is due as before. An offer still takes its frames along, so no round waits for a full flush.

| Option | Why not |
|---|---|
| A longer interval for every large store | It delays key scope, whose median is 72 ms |
| An interval from the measured time in the queue | It needs a clock for each entry, and would hold back the bursts too |

Two smaller changes: a partial flush no longer sums the queue's memory (1.7% of the profile), and the two searches for overdue offers skip those younger than the shortest timeout (5.9% before).

## Result
`depot.json` in store scope for 75 s with SDK devices, on a quiet machine, alternately, with seeds 9501 to 9503. All runs passed the checker. The new version also had the first changes for [backlogs](queue-overload.md), which a healthy depot rarely reaches. Both precede the longer epochs of a depot's leader.

| | Nodes' cores | Generator's cores | p50, ms | p99, ms | Bytes per delivery |
|---|---|---|---|---|---|
| Before | 1.57, 1.55, 1.55 | 2.44, 2.55, 2.47 | 406, 510, 366 | 2,448, 3,056, 2,024 | 73, 74, 73 |
| After | 1.38, 1.42, 1.33 | 2.00, 2.22, 2.05 | 414, 498, 358 | 2,384, 3,568, 2,064 | 71, 72, 72 |

The nodes save 11% and the devices 17%, at the same median. Release 0.3.0 had used 1.24 to 1.38 cores on other seeds. The p99 of seed 9502 is 17% higher, which one run cannot tell from chance. The three changes were not timed apart.
