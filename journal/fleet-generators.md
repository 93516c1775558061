# Generators for the whole fleet

The only full run of `fleet.json` needed 123 four-core generators. Most depots lagged by 0.14 to 1 s, and two generators
died without a report ([storm-on-separate-machines.md](storm-on-separate-machines.md)). The goal was 300 cores.

"VM" is a four-core virtual AMD EPYC machine whose link is a tunnel on its own cores, against three nodes on one six-core
machine. "Shared" is a 32-vCPU machine with a load average of 30 to 160. Every figure is from one run. Two variants that ran
one after the other on a VM differed by 20% for no reason that I found, so most comparisons ran both at the same time.

## Where the time goes
A frame costs a device of a small store 35 to 55 µs, and the tunnel about 20 more. The profile is flat: the first access to
each object of the socket, the link, the WebSocket and the SDK takes about 0.3 µs, and there are about a hundred. No change
halved that, and **300 cores were not reached**.

| Change | Generator cores, before and after | Kept |
|---|---|---|
| Devices on huge pages (VM, 9,700 devices) | 0.91, 0.87 | Yes |
| Socket calls without notifying the scheduler, and one poller for four cores | 0.95, 0.93 | Only the calls; one poller added 2 to 3 ms at p99 |
| A link tick of 3 ms | 0.96, 0.92 | No; it adds 3 ms |
| One thread for those 9,700 devices | 0.97, 0.71 | No; excess p99 rose from 30 to 92 ms |
| Three single-threaded processes | 0.85, 0.77 | Replaced by smaller ones, see below |
| Store scope: the effect of a queued event in a hash table by its payload's address (shared) | 2.05, 2.12 | No; the table's cache misses cost what the hashing had |
| That table indexed by the event's address, and interned client IDs in the queue (shared) | 2.04, 1.76; replays 28 and 17 CPU s | Yes |
| Undoing only the earliest write of a key (shared) | 1.65, 1.65; rollbacks 4.0 and 2.6 CPU s | Yes, it is one condition |
| The witness's values from a buffer | Within the noise, in the same run | No |
| A frame cache that has room for a storm's uploads (shared, two regional stores) | 1.65, 1.62; 1.4 of 7.5 GB fewer allocations | Yes |

I did not measure three changes by themselves: generated protobuf code in the SDK (reflection was 5% of a crew's profile),
reusing the decoder of an ended stream, and doubling the structured decoder's tables.

The preload costs the generator 4 µs for each event, and the final read of three replicas 2.5 µs. That is about 20 and 15 CPU
seconds for a depot, and the nodes are slower, so I left both alone.

## Collections
I had kept collections rare with ballast. The heap still outgrew the touched pages, and each new page costs 10 µs on these
machines. With a soft limit in place of `GOGC` the process reuses the same pages. My first version set the limit before it
allocated the buffer that it touches, so a collection counted that as live and the heap grew from 1.8 to 3 GiB.

A collection with thousands of mostly idle goroutines acts like a pause. Each goroutine that allocates must scan at least 64 KiB,
about 250 µs, where its frame takes 50. That is harmless only if the thread is mostly idle. One seventy-fifth of the fleet on a
VM, key scope, TLS, before the storm:

| Crews and branches run in | Busy cores of the machine | Crews' excess p99 in 10 s with a collection | Without |
|---|---|---|---|
| 3 single-threaded processes | 3.1 | 145 to 1,176 ms, in that process | 46 to 103 ms |
| 10 single-threaded processes | 3.3 | Up to 135 ms, over all | 44 ms |

Separate processes also let the kernel share the cores. When a storm's catch-up shared two processes with the crews, their lag
p99 was 844 ms. With its own process it was 121 ms. Its niceness was not measured by itself.

## Three collapses
**Source ports.** A lag of a second made thousands of devices open second connections, and then half of the machine's time was in the
kernel. Linux tries all even ports before an odd one: a dial took 55 µs up to 8,000 sockets for one destination, and 1,260
after. `IP_LOCAL_PORT_RANGE` turns that off (60 µs at 12,000). The next run used up all 49,152 ports of three nodes, 17,000 of them
in sockets that the starved pollers had not closed, and spent 83% in `connect`. A queue of dials would admit only those about to time out, so waiting dials
retry at random under a rate limit. 29,600 devices, paused for 6 s, were then back to normal within 15 s.

**A depot's backlog.** With the nodes paused for 20 s at three times the rate, a depot has 102,000 pending events. Two cores, shared:

| | Pending 17 s and 37 s after the pause | Highest lag |
|---|---|---|
| Key scope, before | 105,000 (at 20 s), 66,000 | 9.9 s |
| Key scope, after | 16,000, 15,000 | 1.0 s |
| Store scope, before | 109,000, 106,000 | 1.0 s |
| Store scope, after | 108,000, 71,000 | 1.3 s |
| The same on four cores | 81,000, 28,000 | 0.6 s |

The collector took 32% in key scope, and the ten streams with pending events 19%. After every commit, a stream hashed all
events that it had shown, and after every frame it showed them again, each with a cursor from `json.Marshal`. Now it compares
addresses, a cursor with ten ID ranges takes 3.2 µs instead of 7.8, the harness's reader pauses after a long rollback, and the
heap grows to three times its live size. These were not measured apart.

**Store scope on a full machine.** A depot, three regional stores and 19,000 other devices on a VM, with TLS: the depot got 1.5
cores and never kept up. All its devices replay the queue at the same moment, a late replay lengthens the queue, and that makes
the next replay dearer. So the division of stores counts twice the measured cost of replays.

## Memory
The history grew by 0.1 GiB a minute for a depot. It also kept each pending message of a stream together with its event, and
their number is quadratic in a delay. I take that for the cause of the two deaths, but have not reproduced one. Records are now
encoded at once and appended to a temporary file, and the checker streams the steps from there. The timeline and the shared
view forget what all devices have. A depot whose nodes were paused for 60 of 150 s peaked at 3,255 MiB before and 2,063 after,
with 1.2 and 2.9 million pending messages.

Checking online would also bound the final check, but the reference is the replicas' final log, which does not exist earlier.

## Whole shares
| Share of one VM | Result |
|---|---|
| A ninety-sixth of `fleet.json`, with a whole depot; key scope, TLS, 600 s | Passed. Ready after 84 s, and the report 60 s after the load. 5.9 GiB until the storm, 7.9 at the end, 8.2 in the check. |
| A seventy-fifth, 150 s, before the fix for backlogs | Saturated from the storm on, and did not drain in 40 s. |
| A sixtieth without depots, store scope, 100 s | Passed; 99% caught up in 73 s. |
| A depot alone, store scope, 100 s | Passed with 1.5 cores, lag p99 18 ms and p99 2.3 s. |
| Four regional stores of `storm.json`, both scopes, 110 s | Did not drain in 40 s. |

The latencies of those storms say little about generators. All three nodes shared one tunnel, which dropped 245,000 packets in
the last three rows' runs, and their network delay read 1 to 3 ms because it is measured between nodes. In key scope the last row
had 8 s of excess with a generator lag of 4 ms. The first row's excess stayed at 3 to 6 s for most of the time after the storm, with
3.3 busy cores and lags of up to 3 s; I have not separated the tunnel from the generator there.

A report with a histogram's buckets as pairs of distance and count took 2.4 KB for each window after gzip, and with deltas 1.6.
The first row's is 733 KB.
