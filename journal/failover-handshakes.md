# The handshakes of a failover

## Problem
In the fleet's slice, six nodes share five cores, and one of them is killed with 12,500 devices. The worst window had an excess p99 of 7.5 to 11 s. The target is 3 s, and 1 s for the devices of other nodes. The report now shows that subset as `other_nodes_ms`, and it was nearly as bad as the whole. **Neither target is met reliably.**

## Where the time went
One `perf` profile of the slice at scale 0.025 without its storm, on three cores of a busy EPYC guest. About 6,000 devices reconnected within 3.5 s.

| Part of an opening | µs for each device |
|---|---|
| TLS: X25519; ML-KEM; key schedule, ticket and writes | 157; 111; 210 |
| Accepting, HTTP, the upgrade and the poller | 165 |
| The token | 57 |
| The rest of `Hello`: `Welcome` and two writes; asking a replica for a redirect; other | 55; 30; 45 |
| Garbage collection | 115 |
| **Total** | **950** |

Cursor checks took under 10 µs, because most cursors are at the head, and resumed sessions have no signature. Store activations on the new leaders were not visible beside the loop's usual work. When other programs shared the cores' caches, the total was 1,300 µs.

**The limit.** Live work takes 2.0 of the three cores, and about 1.4 at its longest epochs. So the last device is back after 5.7 s of work on 1.6 cores, or 3.6 s, and in the full slice after about 4.5 s. In random order, a crew needs its writer and its receiver, and the window's p99 is three quarters of that time. A cheaper opening alone cannot reach 3 s, and protecting live work lengthens it.

But a crew has 0.4 events a second. After t seconds, only 1 − e^(−0.4 t) of the crews are needed. In that order, the longest wait for a slot is 0.3 s if all handshakes take 4 s, and 1.3 s if they take 6.

**Who else waited.**

- No handshake waited for admission: the budget's burst let them all in. Hundreds were runnable, and each step of a push waited behind them.
- The set's two other nodes got half as many leaderships again, the depots' devices, and an equal share of the small stores. They fell behind first.
- Under the old push window, a depot's new leader then admitted half of its rate for 4 s.
- In some runs the system stayed saturated for 15 to 60 s.

## Changes
1. **Slots.** A quarter of the processors run key exchanges, up to the first reply, so that a client cannot hold a slot. A handshake that has waited yields before it starts. Since [K684](k684-large-pushes-starve-handshakes.md), which is later than all runs here, yields take at most half of a slot's time.
2. **The replicas get a quarter of a spill node's share** of the small stores. Until the set is whole, they take devices only from nodes without spare room. Before, 100 a second moved to them, and again after the return.
3. An opening grows each stack once instead of three times, which took 84 µs. That was not timed by itself.
4. The collector's pacer no longer adds a second collection to one that the runtime has started. A trace showed both, for 2 s together.

## Tried and not kept: hints
Before TLS, a node does not know whose handshake it has. In commit 8a50cf62, `Welcome` has 16 encrypted bytes that name the store, and the Go SDK offers them once. A device with a push says so while it waits. That push, or a delivery on the node, promotes the store's waiting handshakes. That commit also asks no replica for a redirect if the store is relayed already and handshakes wait, which was never timed by itself.

| How does the node learn the need? | Verdict |
|---|---|
| After `Hello` | Two thirds of the cost are paid by then |
| From the session ticket | Go issues it before `Hello`, so the lost node would have to replicate a table of tickets |
| A quiet device dials later | It cannot know that a delivery waits |
| A hash of the store in the `ClientHello` | An observer could guess the ID, and link a store's devices |
| An encrypted single-use hint in ALPN, and an ignored record for the push | No state. Browsers cannot send it, and nodes with different TLS keys cannot read it. Those devices keep their turns |

The table below could not separate their gain from the noise. So I gave hints to only half of the small stores of one run, where both halves have the same noise. On the busy machine, with three server cores:

| Worst window's excess p99, s | With hints | Without |
|---|---|---|
| The slice's crews | 4.7, 5.8, 3.3 | 4.3, 5.8, 4.6 |
| Only stores of 15 devices, with 0.15 events/s | 1.8, 2.0, 1.7 | 2.6, 2.5, 3.9 |

With quiet stores, they gained 20 to 55% in every pair. In the slice they gained in one pair of three. I removed them after the first two pairs, because that did not pay for a mechanism before TLS that only Go devices use. The third pair argues for another trial, on a quiet machine.

## Result
The slice at scale 0.04 without its storm, with the kill at 15 s, on four server cores and twelve for the generator. Two such runs shared a guest of 32 cores, whose host took up to 1.4 of them. This was before the new push window. Changes 3 and 4 and the skipped redirects are in every row, and the rule for moves in none. The table has the worst window's excess p99 in seconds, from three rounds, which all passed the checker.

| Variant | Crews | Crews on other nodes | Depots |
|---|---|---|---|
| No slots | 16.8, 6.9, 12.7 | 14.8, 4.4, 12.5 | 19.1, 8.4, 14.8 |
| Two slots | 7.2, 3.6, 6.6 | 3.3, 0.9, 3.1 | 8.5, 5.2, 7.9 |
| … yielding only for every eighth handshake | 6.4, 6.2, 5.3 | 3.5, 3.2, 2.7 | 6.6, 7.6, 7.7 |
| … that, with the replicas' smaller share | 5.1, 6.2, 5.2 | 2.3, 3.3, 1.7 | 7.4, 8.4, 7.1 |
| … that, with hints instead | 6.4, 11.1, 4.6 | 2.5, 6.6, 2.5 | 7.4, 13.1, 4.4 |
| … that, with both | 4.7, 27.3, 4.3 | 2.4, 20.9, 2.0 | 5.0, 29.1, 6.4 |
| … that, with both and one slot | 3.9, 6.1, 2.9 | 1.7, 2.4, 1.0 | 7.0, 7.5, 2.9 |
| Two slots, both, always yielding | 3.5, 5.9, 3.2 | 1.8, 3.3, 1.2 | 6.4, 8.6, 5.3 |

The runs with 11.1 and 27.3 s were overloaded before their kill, with 3.3 and 0.5 s. The slots' gain is clear. The smaller share and the hints each gained up to 1.3 s in the other rounds, **which is within the spread between rounds**. The default has one slot on these cores, always yields, and has the smaller share but no hints. No row has that combination.

These runs are from the busy machine, with three server cores, at different times. The old version has neither the new push window nor any change above.

| Excess p99, s | Before | With hints | The default |
|---|---|---|---|
| The slice at scale 0.0225: crews | 4.4 | 3.3, 3.8 | 3.3, 4.4 |
| … those of other nodes | 2.3 | 1.5, 1.6 | 2.1, 3.7 |
| … the depot | 4.6 | 1.8, 2.3 | 3.3, 4.0 |
| Only stores of 15 devices | 9.3, 5.4, 2.4 | 1.6, 2.4, 1.9 | 2.2, 4.1 |
| … those of other nodes | 5.3, 3.7, 1.7 | 0.6, 0.7, 1.0 | 0.5, 0.9 |

The generator of 0.4.0 passed the checker through a kill and a restart of these nodes, at scale 0.01.

**The return.** In one run of 70 s, the windows after the node's return had 0.13 to 0.37 s for crews, and 0.19 to 0.77 s for depots, against 0.08 and 0.16 before the kill. Its devices came back at 80 a second. In one of the default's runs, the window of the return had 2.8 s for crews and 3.5 s for the depot, which I did not trace. I changed nothing there.

## Wrong guesses
- Slots alone made nothing better. A woken goroutine runs next and inherits its predecessor's time slice, so the chain of handshakes kept a preempted loop in the global queue for up to a second. Yielding cured that.
- Batches of eight were meant to keep the caches warm, and to give a busy node more handshakes. They delayed its live work instead.
- `net/http` removes all ALPN protocols from a WebSocket's handshake. Only the SDK's test showed that, since lean devices do not use it.

## Costs
- With few nodes, the other sets take more devices: about 28% each with six nodes, instead of 20%. Above about 78% of their limit, some then get a redirect.
- A new connection may now wait for 3 s instead of 2.

## What stands in the way
- **Second attempts.** After 1 s, each waiting device also dials another node. The nodes saw 15,000 to 18,000 attempts for 10,000 devices, and completed about a tenth more handshakes than needed. A longer delay would save an estimated fifth of the openings' time. But it also slows the failover from a second dead node, and ends the relief of a busy one. It was not tried.
- **The order alone does not suffice.** In the benchmark's last row, promoted handshakes still waited 0.4 to 0.7 s in the median and 1.2 to 2.2 s at p99. The demand of the first seconds exceeds what saturated cores leave.
- **The generator.** The median `ClientHello` arrived 0.65 to 1.0 s after the kill, and the 90th percentile after 1.1 to 2.2 s, although links need about 0.15 s. A dial costs the generator 0.75 ms, mostly in `crypto/tls`, which cannot prepare keys. The killed process also needs 0.2 s of processor time to close its sockets. Both count as latency.
- **A collection during the failover** stalled a node for about a second in several runs. These short runs have young heaps, so they collect more often than the slice.
- **The steady cost is flat.** A profile had the sockets' writes at a fifth and the log's at 7%, and no other large item. It is unchanged.
