# Uploads during catch-up

## Problem

A device learned its outcomes only from the log. After an outage, a poor link is thousands of events behind, and three things made its upload wait for that download:

- The first push often repeats a committed event. `Restart duplicate` then named the head as `min_seq`.
- The upload window grew only with events that came back in the log.
- A conflict needed an offer, which only a device at the head can answer.

In a depot with keys, poor-link writers had a p99 of 12.7 s where the links allow 1.7 s. Of the slowest 1%'s mean of 4.2 s, 1.9 s was the writer's download.

## Options

**What a direct outcome is.**

| Option | Verdict |
|---|---|
| A stored outcome with its sequence number | It needs a storage change in both SDKs. After a restore from backup, the device would hold outcomes for events that the log has lost, and its cursor would not show it. |
| A push that lists the sequence numbers that the device has applied ahead of its cursor | No repeated upload, but the same trust in positions that no hash covers. |
| **An acknowledgement that lives as long as the chain** | Chosen. It is two numbers, goes only to devices that are not in step, and no promise depends on it. The cost: a new chain uploads the acknowledged events again, as duplicates. The leader keeps a chain that is far behind for 10 minutes to make that rare. |

**A real conflict.**

| Option | Verdict |
|---|---|
| Reject the chain, with the conflict as `min_seq` | Released SDKs get this. With acknowledgements it would repeat the whole upload for each conflict. |
| **A log offer** | Chosen. The device replays once it has the conflicting event, and sends only the changed versions. The chain holds no position in the queue. |
| Send the conflicting events ahead of the log | Not built. It would remove the last wait, but another author's event would be reduced on a view without the events before it, so a decision could rest on a state that never existed. |

**Duplicates.** A chain continues only past a prefix that the log has with the same bytes and in the same order. This needs no new message, so released SDKs gain too.

## Measurements

One run each, on a shared machine with reserved cores; every run passed the checker. The three protocol changes were measured only together.

`depot.json`, key scope, seed 1, 150 s:

| Version | Bytes per delivery | Poor writers, p99 (limit) | All, p99 | Writer's download in the slowest 1% |
|---|---|---|---|---|
| Before | 114 | 12.7 s (1.7) | 0.99 s | 1,915 ms |
| Acknowledgements, log offers, duplicates | 114 | 8.0 s (1.7) | 0.76 s | 1,055 ms |
| Also the structured encoding, the second connection, the new queue policy and a first window of 64 KiB | 63 | 1.9 s (1.2) | 0.42 s | 190 ms |

With seed 2, the last version missed the target of 3 s: poor writers had 3.8 s (limit 2.1), and all devices 0.83 s (limit 0.65).

The middle row is far from the limit, probably because of real conflicts: by estimate, a quarter of the conditional events conflict after 10 s offline, so most backlogs need much of the download. Only a faster download helps those.

The first window of 64 KiB instead of 16, with compressed uploads, took poor writers in store scope from 9.0 to 7.2 s in `bench/contention`.

`bad_links.json`, key scope, with the protocol changes and structured frames: the busy store had a p99 of 1.3 s. The crews had 7.5 s, of which nine tenths was the detection of silent links.

`burst.json`, key scope, 2 server and 5 generator cores:

| Version | p50 | p99 | Generator's lag, p99 |
|---|---|---|---|
| Before | 2.1 s | 5.8 s | 1.5 s |
| Protocol changes and structured frames (8 generator cores) | 3.1 s | 6.7 s | 2.8 s |
| Plus spaced pushes | 4.1 s | 8.0 s | 4.3 s |
| No read lock in the generator, without spaced pushes | 2.1 s | 5.3 s | 0.20 s |
| Both | 0.53 s | 3.8 s | 0.22 s |
| Both, 8 generator cores | 1.0 s | 3.9 s | 0.07 s |
| Both, 320 KiB of the queue for a chain instead of 128 | 1.1 s | 4.1 s | 0.13 s |
| The same in a queue of 1.5 MiB instead of 768 KiB | 1.1 s | 4.1 s | 0.19 s |

A wrong guess: the profile showed replays at 26%, so pushes were spaced by the length of the chain, and the run got slower. The generator was not short of processors. Its devices share a view, and each confirmed event took a write lock that waited for all their reads. Spacing gains only without that lock.

The target of 2 s is missed. With 8 cores, the slowest 1% spend 3.0 of 3.8 s in the queue or behind their device's earlier events. Neither cores nor larger windows help. The likely cause, not traced: 5% of the burst's events are dropped or rewritten, each change costs its dependents a round trip, and their chains wait behind them. A later [trace](burst-window.md) showed that this guess was wrong.

## Checking P6

`spec/chain.pml` searches duplicates and log offers for one chain, and `queue.pml` has a log offer beside the queue. A log offer and a leader change in one search took 135 s, so a run has one or the other.

The simulator at first missed `skip_changed_duplicate` in 3,000 seeds. A whole chain usually commits at once, so the successor of a duplicate is one too. A quarter of its devices now download slowly, lose answers, crash with old checkpoints, and then commit an event on the keys of a pending one. That bug now shows in about one seed of 600, and `trust_last_writer` in one of 300.
