# The burst and the queue's window

## Problem

In `burst.json`, 25 devices commit 40,000 events/s for 5 s. In key scope its p99 was 3.8 s against a target of 2 s, and 3.0 s of that was queue time. **The target is still missed in the slow mode below, and no change was kept.**

## Roofline

An event has about 385 bytes, and the busiest device commits about 3,800 per second.

| Limit | What the burst needs |
|---|---|
| Download, 100 Mbit/s | 20 Mbit/s, at 61 B per delivery |
| Upload, 40 Mbit/s | 12 Mbit/s before compression |
| A chain's 1,024 events | Never reached, as a device pauses at 256 KiB, or 680 events |
| Those 256 KiB | 180 ms from push to outcome |
| `ChainWindowSize`, 340 events | 90 ms in the queue |
| **`WindowSize`, 2,000 events** | **50 ms in the queue**, if every event passes through it |

## Trace

A temporary build summed the time that each chain's first event spent in each state. In the saturated seconds of one run, on 2 server and 6 generator cores of a busy machine:

| Figure | Value |
|---|---|
| Queue | 768 to 781 KiB: always full |
| Confirmed | 19,000 to 22,000 events/s |
| Chains that wait for room in the window | 11 of 25 |
| For their own answer to an offer | 11, about 75 ms each on links of 15 ms |
| As slow links | 2 to 3 |
| For another device's event | 0.5 |
| Evictions; restarts after the first second | 0; 0 |
| Events changed by an offer | 1.1% |

So the earlier guess, that dependents wait for each other's changes, was wrong. One conflict puts the rest of its chain into the queue, including the 85% of events with an empty scope. The store then commits one window per answer. A replay applies the queue and the device's chain, and so does a speculative push, so a full queue slows the answers, which keeps it full. Replays took 8 of the generator's 31 CPU seconds.

The result is bimodal. On six quiet machines of 8 cores, each with the nodes and the generator, three had a p99 of 0.13 to 0.19 s and three of 4.1 to 4.6 s. The generator used 0.9 to 1.0 cores in the fast mode and 1.6 to 1.9 in the slow one. The mode followed the machine, probably its processor's speed. `bench/contention` has the same threshold: with `--event-cost` of 0, 2, 5 and 10 µs, the p99 is 0.13, 0.15, 0.17 and 3.5 s.

## Options

The p99 in seconds on those six machines, one run each:

| Version | a | b | c | d | e | f |
|---|---|---|---|---|---|---|
| Unchanged | 4.1 | 0.13 | 4.6 | 0.19 | 4.4 | 0.13 |
| 1. Three times both windows for events with keys (commit `110d27f`) | 4.0 | 0.25 | 3.9 | 0.26 | 5.0 | 0.12 |
| 2. One log offer before a keyed conflict enters the queue | 4.3 | 2.7 | 4.4 | 5.2 | 4.9 | 1.9 |

1. With the larger window, few chains wait for room, but each replay is longer and the throughput is the same. It helps only if delay, not CPU time, fills the window: in `bench/contention` with a flush interval of 100 ms, from 6.0 to 1.8 s.
2. This is `sendLogOffer` without its test of `isLagging`, once for each event. Replays omit the queue, but a chain passes only one conflict per round trip. Released SDKs do not answer log offers, so it would also need a capability flag. The devices of `bench/contention` do not either, and its figures for this option were discarded.

Single runs on a busy machine of 32 cores gave 3.7 s unchanged, 0.34 s with option 1, and 0.15 and 0.28 s with option 2. That looked like a gain, but one run cannot be told from a change of mode. Earlier, on six of its cores, the larger windows had 5.4 and 14.7 s against 5.3 and 6.7 s.

In `bench/contention` at 10 µs, none of these left the slow mode: a `ChainWindowSize` of 32 KiB (3.5 s), a window of 7 MB (3.6 s), no rejection of old conflicts (3.0 s).

Not built:

- **Replays skip queued events outside the chain's scopes.** A reducer may read more than its keys, so a decision could rest on a state that never existed. A device also does not know the scopes of its earlier versions, which the leader counts.
- **Only the events that need a replay enter the queue.** The others would be validated in their chain by the same answer. This removes both causes and is the next thing to try. It changes the proof of P6, so the queue's model and the simulator come first.

Real devices do not share processors as the generator's do. A run with one core for each device would show how much of the slow mode remains.
