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
