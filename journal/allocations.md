# Allocations and mark work

## Problem
In the fleet on two cores, windows with a garbage collection have a p99 of about 125 ms, and the others 59 to 75 ([the cost of an epoch](cost-of-an-epoch.md)). Fewer bytes make collections rarer, and fewer live objects make them shorter.

## Method
The machine had a load of 100 to 200, so **no latency or CPU time was measured**. The figures are `runtime/metrics` and heap profiles (`MemProfileRate` 32 KiB) after forced collections, 15 s apart, from a temporary `init` function. Its own 16 MB are included. "Before" is 63ad4a2e.

The fleet is `fleet_steady.json --scale 0.005 --conflict-scope keys --secure --sdk-share 0 --preload-events 10`: 2,500 events/s and 7,700 devices on three nodes. The depot has 80% of those events, against half at scale 0.02. Small stores are `small_stores.json` with 600 stores of 5 devices on one node, at 2,400 events/s.

## Result
| | Fleet, before; two runs | After; two runs | Small stores, before | After |
|---|---|---|---|---|
| KB for each event and node | 7.3; 7.7 | 6.8; 6.9 | 11.0 | 10.7 |
| Allocations for each event and node | 34; 38 | 33; 34 | 79 | 78 |
| Live objects of a node, in thousands, at both collections | 207, 217; 205, 203 | 201, 186; 190, 184 | 204, 211 | 183, 180 |
| Scannable heap of a node, MB | 19.7; 19.1 | 18.7; 18.5 | 22.4 | 21.7 |

So the fleet has about 9% fewer bytes and 8% fewer objects. **That cannot bring the p99 to 60 ms:** a collection would still delay more than 1% of the events. The "after" builds also had the first row under "Tried and not kept", and that for small stores had [shards](leader-shards.md).

| Change | The fleet's MB in 15 s, of about 840 | After |
|---|---|---|
| A feed takes the array of confirmed records from a pool | 26; 25 | 0.2; 0.1 |
| Sealing reads its segments into one buffer | 32; 27 | 9; 9 |
| A commit with one event shares the record's memory | 14; 17, and 18 for small stores | 13; 12, and 6 |

A connection also has up to eight objects fewer: four for its addresses, two for the WebSocket library's unused session, the header of its `bufio.Reader`, and a closure.

On a quiet machine, small stores at 32,000 events/s took 155 µs for each event at a p99 of 159 ms with this change alone, and 156 µs at 157 ms without it, in one run each. So **it has no gain in time beyond the noise**, and is kept for the bytes and objects.

## Tried and not kept
| Option | Result |
|---|---|
| `Sequencer.Confirm` passes slices of the commit instead of copying each record | 13 against 16 MB. I had expected nearly 0; probably an update joins several commits, which copies again |
| Reusing the buffer of `EncodeCommand`: 2% of the fleet's bytes, 6% for small stores | Not built. It is safe only because the Raft library clones each proposal, which its source marks for removal |
| Applied blocks that alias their Raft entry: 5% | Not built. One block would retain a whole envelope of other partitions, outside the memory account |
| Growing a feed's tail fourfold: about 2% | Not built. It doubles the tail's memory |

## What remains
Each event of about 400 bytes is copied about ten times. In the fleet, the write-ahead log's memory table has 6% of the bytes, applied blocks 5%, the feeds' tails 5%, the text of HTTP streams 5%, and encoding and decoding Raft envelopes 4% each. For small stores, the Raft library has a third of the allocations, which falls as entries get more commits.

About a quarter of the live objects belong to `crypto/tls`, which has no API to release its key schedule and exporter. The others have no source above 4%.

**Open.** Three nodes share two cores in that benchmark, and the runtime's idle mark workers take every processor that their own process leaves free. So one node's collection may delay the other two. An execution trace on quiet cores would show that, and how much of the 200 to 350 ms is the sweep that `runtime.GC` runs after marking.
