# A storm on saturated cores

## Problem
With [shared streams](shared-streams.md), epochs and [admission](admission.md), a storm with TLS still delayed live events by seconds. The target is an excess p99 of 250 ms, with 99% caught up in 50 s. **Neither is met.**

The runs use the fleet's slice at scale 0.05 with `--secure`: 75,000 devices, of which 2,500 return at once, and six nodes on the same five cores. They have no fault and little preloaded history. The load lasts 60 s and the storm starts at 15 s, so **a catch-up beyond 45 s ends on idle nodes, and is understated**. One run each, on a machine whose other cores were overloaded. Without a storm, the windows lie between 50 and 500 ms.

## Trace
`perf`, in half seconds. Live traffic takes 3.7 of the five cores before the storm, and the returned devices add about 0.5.

In the storm's first 4 s, openings took half of the cores, and live work got a third of what it had before. A returning device costs 3.4 ms: TLS, often twice; HTTP and the token; and reading and decompressing the block of its cursor. It was charged 0.95 ms, against a burst that is meant for failovers.

The assured shares were of `GOMAXPROCS`. Six nodes on five cores thus assured 7.5 cores to handshakes and 3 to catch-up, and nothing was paced.

## Changes
- A device with a long backlog is charged 6 ms more, and an eighth of the remaining burst. A failover has short backlogs, and keeps its burst. The debt is at most 0.5 s: unbounded, it made an idle node refuse every store for up to 10 s (K459).
- While the wait for a processor exceeds 3 ms, the shares refer to the cores that the process uses, with a minimum.
- The fetches and the share of encodings, as [shared streams](shared-streams.md) describes.

| Variant | Crews' windows in the storm, ms | Depots', ms | Catch-up p50, p99, s |
|---|---|---|---|
| Before | 370 to 3,728 | 2,544 to 15,808 | 39, 56 |
| The charge, a burst of a tenth, minimum 1 core | 159 to 860 | 282 to 1,992 | 62, 82 |
| The whole burst, and longer waits for a stream's owner | 141 to 612 | 151 to 892 | 65, 80 |
| And a share for encodings | 197 to 596 | 322 to 1,288 | 65, 85 |
| The same with a minimum of 2 cores | 231 to 1,656 | 580 to 6,240 | 46, 72 |
| **That at 48311ef7, with a bounded debt and other changes, on a quieter machine** | 124 to 540 | 163 to 628 | 36, 60 |

The first two changes were not measured apart. The share for encodings shows no gain here; it stays because a trace showed a stream that took 60 s, behind the uploads of the devices that waited for it. The first run with 2 cores had a window of 474 ms before its storm, so part of its latency is noise.

With a minimum of 1, the three nodes that held most of the storm had finished almost none of their devices when the load ended. Under a lasting load they would need minutes. With 2, nodes of one or two cores also keep their shares. So 2 is the default. Its cost in latency is within the noise of these runs.

## Why both targets cannot hold yet
The storm needs about 50 s of processor time: openings 13, encoding 10, sending 10, 150,000 uploaded events about 15, and garbage collection. To end in 50 s it needs a core, and the live load leaves 0.8 to 1.3. The latency rises well before that is used up, because each garbage collection then takes half a core for seconds.

What would help, by size:
1. Cheaper live traffic.
2. One budget for the nodes that share cores. Most of the storm's stores were on three nodes, which could not use the others' shares.
3. Fewer handshakes. I estimate over two for each returning device, from redirects and from attempts beside one that waits.
4. Streams for single readers on nodes that relay a store: 0.8 million events were encoded for a few devices.

## A second profile
Six nodes on three cores of a busy Xeon guest, at scale 0.02 with 1,000 returning devices. Cores by `perf`, from one run with the storm at 20 s:

| Part | Before | First 6 s | 10 to 20 s |
|---|---|---|---|
| Live work | 2.0 | 1.7 | 2.0 |
| **First touches of new heap pages** | 0.06 | 0.32 | 0.30 |
| Encoding | 0.03 | 0.28 | 0.11 |
| Sending, and checks of cursors | 0.05 | 0.17 | 0.28 |
| Handshakes and HTTP | 0.17 | 0.32 | 0.09 |

I had expected handshakes to lead, but the largest item is the growth of the heap, which costs 4 s for each GiB on such a machine and which no budget is charged for. The pacer lets garbage grow to half of `--memory-budget` over a minute, and a storm's allocations then fill that. With the workload's real timing, more had been filled before, and it took 0.12 cores in the storm's first 10 s. It is paid once in a process's life, so I changed nothing; a larger budget makes it worse. The allocations themselves are flat, with no site above 7%.

In these runs the first two windows had 0.8 to 2.2 s, and the later ones mostly 0.2 to 0.8. The three cores were full, and the nodes' assured shares add up to 4.2 whatever the machine has.

## The slice with its kill
`fleet_slice.json --scale 0.05 --secure` in key scope at fa19924e, with its real timing and less preloaded history for crews and branches. One run on five cores of a busy Xeon guest, where the generator was a bottleneck too. It passed the checker and missed every target.

| Excess p99, ms | Outside the kill and the storm | In the storm | Worst window after the kill |
|---|---|---|---|
| Crews | 169 | 2,864 | 9,152 |
| Depots | 245 | 13,760 | 22,912 |

The catch-up's p99 was 127 s. Live work alone took 4.2 to 4.8 cores. The kill's 12,500 handshakes need about 14 s of processor time and the storm about 50, so neither fits, and the storm began before the kill's backlog had drained. The earlier runs had no kill, and I did not run the same load without the [spill](lost-node.md), so its share in this is unknown.
