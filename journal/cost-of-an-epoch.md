# The cost of an epoch

What [epochs](epochs.md) and the changes after them gain, and what remains.

## Method
The fleet is `fleet_steady.json --scale 0.02 --conflict-scope keys --secure --report-networks office,lte --duration 40s --preload-events 50`, with SDK devices on five other cores. Latencies are the excess in ms, as a range over the four groups. Figures are from a 32-core EPYC guest that ran three clusters side by side and nothing else, unless they say Xeon, which was a busy machine. "Before" is 0f65a294. A figure between semicolons is one run.

## Result
| Fleet | µs for each event | p50 | p99 |
|---|---|---|---|
| Before, six cores | 670; 742 | 20 to 27; 22 to 28 | 41 to 47; 58 to 81 |
| Before, two cores, with a busy host | 479 | 53 to 59 | 282 to 410 |
| After, two cores | 415; 419; 448 with a busy host | 37 to 41; 38 to 42; 53 to 72 | 129 to 161; 117 to 139; 241 to 1,304 |
| After, six cores, with a busy host and a generator that lagged by 15 ms | 599 | 18 to 21 | 42 to 237 |
| Xeon, before, two cores, with stalls of the disk | 444 | 51 to 60 | 1,176 to 1,352 |
| Xeon, after, two cores, 50 s | 368 | 36 to 39 | 93 to 102 |
| Xeon, after, six cores, eight for the generator | 492 | 13 to 16 | 28 to 35 |

**Both targets are missed:** two cores cost about 0.59 of the old six, not 0.5, and the p99 is 1.6 to 2.5 times the 60 ms. With idle cores, latency is lower than before if the generator keeps up. It needs more than five cores for that, since epochs of 16 ms send more frames.

| Other load | Before | After |
|---|---|---|
| `lan.json`, p50 and p99 | 5.5, 10.2; 6.1, 12.1 | 5.3, 9.3; 6.4, 13.4 |
| Two devices at 20 events/s, p50, with the generator's 1 ms ticks | 3.0 | 2.7 |
| `depot.json` in key scope, p50 and p99 | 11.7, 29.6 | 10.9, 28.4 |
| The depot's worst 5 s after a kill; after an isolation of its leader, p99 | 185; 996 | 245; 1,080 |
| 2,000 stores of 7 devices on six cores, without TLS | 16,000 events/s: 312 µs, p99 161 | 24,000: 198 µs, p99 64. 32,000: 168 µs, p99 322 with a busy host; on the Xeon 138 µs, p99 93 |

## Each change by itself
One change is turned off in each row, on two cores.

| Change | With it | Without it | Its cost |
|---|---|---|---|
| Polled sockets | 415; 419 µs, p99 117 to 161, 2.2 GiB | 456 µs, p99 197 to 326, 2.7 GiB | A pong or a progress message waits up to an epoch |
| Steering to leaders | 415; 419 µs | 422 µs | The gain is within the noise on three nodes |
| 96 partitions instead of 1,024 | 415; 419 µs | 417 to 459 µs in three runs of an earlier commit | 24 gave no more in the fleet, and 11% with small stores |
| Prefetching the next connection's TLS state | 415; 419 µs | 431; 415 µs | 80 bytes for each connection, and field names of `crypto/tls`, which a test checks |

The prefetch shows no gain beyond the noise on the EPYC. On the Xeon, `BenchmarkFanOut` fell from 10.1 to 11.2 µs for each write to 8.7 to 9.4, and the profile's time around the system calls from 48 to 26 µs for each event, together with the next row. Side by side there, the fleet took 368 against 375 µs, in one run. So the gain is 0 to 2% end to end, and it is the first thing to delete if `crypto/tls` changes.

These are from Xeon profiles, in µs for each event, and not measured end to end:

| Change | Before | After |
|---|---|---|
| `sendto` instead of `sendmsg` for TLS records, and no closure on the way | Part of the 48 above | |
| Feeds move no timer at a flush, and their timers use the flush workers | Stack growth 5.3, timer scans 3.6 | 3.8, 3.0 |
| No timer for each token; workers grow their stack in one step | The same 3.8 and 3.0 | Not profiled |

## Where the rest is
A Xeon profile with 1,024 partitions, in a window without a collection or a compaction. It adds up to 363 µs, and the whole run had 385.

| Part | µs for each event | Floor |
|---|---|---|
| System calls that write to devices, 15 for each event. Nearly half is the receiver's side of loopback | 112 | 112 |
| Encryption and the rest of the fan-out; encoding frames | 26; 16 | About 25 |
| The loop; about 40 of it are Raft's entries and messages | 62 | |
| Write-ahead log; applying and loading stores | 21; 19 | |
| Checkpoints, scrubbing, size estimates, steering | 26 | |
| Reading devices; reading peers | 19; 8 | |
| Go's scheduler, its monitor and stacks | 22 | |
| HTTP streams and handshakes of reconnecting devices | 15 | |

Go's scheduler and wake-ups had been 88 µs. No other function of ours has 2%, and a node allocates 8 KB for each event in about 40 places. Half of the writes go to the four regional stores, which only a longer epoch merges.

**The p99.** The three nodes need 49 to 53 ms of CPU time in each epoch of 32 ms, so their common burst lasts 25 ms or more. Windows of 5 s without a disturbance had a p99 of 59 to 75 ms. In the others, one node after another used a further 0.2 to 0.3 s within a second, which is the size of a garbage collection, and the p99 was 122 to 131. A p99 of 60 ms therefore needs the cost of about 300 µs too.

## Tried and not kept
| Option | Result |
|---|---|
| Joining a small frame's parts for `sendto`, without TLS | 7.04 against 7.14 µs for each write, and 7.57 against 7.72 |
| Flushing confirmed stores in groups of 16, while they are in the cache | The loop was 98% busy against 97% |
| Epochs of 24 ms in the fleet on two cores | 447 against 420 µs; p50 36 to 41 against 40 to 45, and a worse p99 |
| Epochs of 2 ms for `lan.json` | p99 8.6 ms, for 1,275 instead of 891 µs |
| Two flush workers instead of six, for small stores | p99 73 against 73 ms with epochs of 16 ms, and 141 against 79 with 32 |
| Our own TLS record layer | Not built. I estimate that it would save 10 µs, and replace a reviewed library |
| A phase for each node | Not built. It would shorten the burst only where nodes share cores, and cost relayed devices a round |
