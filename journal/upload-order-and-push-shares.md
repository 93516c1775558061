# The order of uploads, and equal shares for paced pushes

**Problem.** [Pacing](push-pacing.md) limited the size of a backlog, but neither its age ([K677](k677-many-partitions-exceed-loss-bound.md)) nor the concurrent writes ([K680](k680-concurrent-uploads-time-out.md)). The budget went to whichever client retried first ([K678](k678-devices-starve-in-paced-store.md)). Its simulation had at most 16 busy partitions, no retrying clients, and a threshold for large buffers that it did not scale.

## Uploads

- Slots, and then the link, go to the partition with the oldest unarchived event. One with a long backlog is at most 15 s ahead, so it takes turns with the others.
- An upload ends its pack instead of waiting for a large buffer.
- The bytes in transit start at 2 MiB, and grow or shrink until a write takes 3 s plus the latency. Two writes may always run.
- While pushes wait, an upload that has run for 3 s plus three latencies shares the link with only two newer ones.
- While pushes wait, the backlog's limit is 60% of the one that starts the pacing, and 30% while uploads store events older than 18 s.

| Option | Result |
|---|---|
| Order by age alone | 31 to 66 s in the simulation with 96 partitions. Turns make the oldest event twice as old as the backlog is long, and the rate was overestimated by about 10%. |
| A paced limit of 70%, 60% or 50% | 26, 22 and 20 s, with 67%, 61% and 56% of the link admitted. The last two also had less in transit. |
| Bytes in transit from the estimated rate | The estimate depends on them. After a rise of the latency, it stayed at two writes. |
| No preference for a long upload | 42 to 50 s in the script. Writes share a link equally, so a pack of 1.2 MB took 19 s beside the small ones, and timed out. |
| A preference for a long write, and no upload after a refusal while eight run | 15 s in the script, but 50 s in a simulation with two large partitions. With a high latency it admitted a quarter as much. |
| A preference for a long upload, without the rule for old events | 27 s in that simulation, but 36 s in another. |

## Pushes

| Option | Result |
|---|---|
| Hold pushes in the leader | Not built. They need memory, and an order with their devices' other messages. |
| A token bucket for each client | Not built. Many new clients together would exceed any budget. |
| **A fair queue of refused pushes, with credit for the repetition** | Chosen. It needs no change in the SDKs. |

The queue is self-clocked, with equal weights for stores, divided among their clients. Credit counts as backlog, and expires 10 s after a client's last push. Pushes within half of an equal share pass the queue.

## Results

The scripts ran on a busy machine. The simulation ran in virtual time with sizes of 1/256, and measured three minutes after the first 90 s.

| Load | Before | After |
|---|---|---|
| Script: loss with 96 partitions and 2 MB/s | 52 to 63 s | 12 to 14 s |
| Script: longest pause of 30 devices | up to 65 s | 5 s |
| Script: stored after 80 s at 1 MB/s | 0 MB | 76 MB |
| Simulation: loss with 96 partitions and 4 MiB/s | 56 s | 24 s |
| The same with events of 1 MB | 262 s | 16 s |
| Least and most admitted among 30 clients | 1 to 13 | 1 to 1.07 |

The first simulated load got 65% of the link instead of 74%, and 16 partitions got 80% instead of 86%.

## What remains

The simulation does not scale a pack's index, which then takes almost half of a slow link. It lost 33 s with 96 partitions at 2 MiB/s, and 64 s with 256 at 1 MiB/s. Real processes with 256 partitions and 1 MB/s lost 13 s after 150 s. A run of many minutes, in which the postponed repacks start, was not measured.
