# Epochs

## Problem
The steady fleet at scale 0.02 (4,000 events/s, 30,000 devices, three nodes, TLS) cost 670 to 740 µs of CPU time for each event on six cores. A node that does only the unavoidable needs about 180. By cause, 39% were wake-ups and rounds of Raft: each push woke a thread, each busy partition had its own phase, and [the adaptive interval](scheduler.md) spent every saving on smaller batches. The aim was half of that cost on two cores, at an excess p99 of 60 ms.

[The cost of an epoch](cost-of-an-epoch.md) has the measurements. This entry has the design. The last commit with the interval is 983b69bb.

## Where an event waits
| Option | Verdict |
|---|---|
| At the leader, as before | Each push is still read, and relayed, by itself |
| At its node, and then for the leader's epoch | Two waits whenever a batch is late or a clock is off |
| **In its socket, and at the leader only for the other nodes' batches** | Chosen. A message says how long its epoch was, and the leader subtracts that from its own. So no input waits for more than 1.25 epochs, whatever the clocks say |

Epochs end at multiples of their length on the wall clock. The lengths are powers of two, so nodes with different loads still share every end of the longer epoch, and need no agreement. A continuous length would have needed a common phase.

The leader first waited a fixed eighth of the epoch for other relays. That left the processors idle for 4 ms in 32, and a timer adds up to 1 ms. Now a relay marks the batch that ends its epoch, and the round ends when the expected marks have come. `lan.json`'s p50 fell from 6.6 to 5.2 ms, in one run each.

**A bug of the first version.** The end of the epoch reached the leader before the polled pushes, which the relay delivers later in the same iteration. A node without other relays therefore proposed them one epoch late. The fleet hid that, because its depot is relayed. I found it by reading, while replacing the fixed wait.

## The length
The old signals do not work under epochs. Work comes in bursts, so a healthy node has delays of up to half an epoch, and a multiple of the delay would feed itself. The packet rate misses the cost of a packet.

The controller uses the wall time of reads, iterations and flushes, which includes preemption and excludes background work. It doubles or halves the length, with a margin of 0.6 between the two limits.

| Wrong guess | What showed it |
|---|---|
| A smooth function of the load, rounded to a power of two | On paper: doubling the length halves a large feed's cost, so the rounding would alternate |
| Processors are scarce from 22% of the cores | A depot's leader in store scope on two idle cores went to 32 ms, and its p50 from 470 to 532 ms. Below 45%, the node now also needs a wait for a processor |
| A third of the devices' round trip is unnoticeable | The fleet's mean of 45 to 80 ms made it alternate between 8 and 16 ms. It is half now |

**Open.** Small stores gain little from 32 ms, since few of their writes merge. At 28,000 events/s, 16 ms gave a p50 of 28 instead of 41 ms and the same p99, for 15% more CPU time. At 32,000 the p99 was 119 against 93 ms, and the nodes alternated between 4 and 32 ms. A signal for how many events a write carries would let the controller stop at 16.

## Polled sockets
| Option | Verdict |
|---|---|
| Remove the socket from the runtime's epoll set | It needs the runtime's private descriptor, and breaks deadlines |
| **Duplicate the descriptor, and close the `net.Conn`** | Chosen. `rawsocket.Socket` implements deadlines and closing itself, below TLS |
| An epoll set for each mode, with a system call for each message (fb5ff2a) | It had been slower. Here a socket is registered once, and the set itself is nested in a watched one while the node is idle |

A read in the middle of a message and a blocked write are woken at once, so transfers are not paced by epochs. A connection has no goroutine between messages. Handlers may block, in admission or on a slow upload, so one spare worker is always runnable. `crypto/tls` cannot say whether it holds a record, so the reader peeks with an expired deadline, which costs one more `recvfrom`.

## Offers and replays
A socket with an unanswered offer is read at once. The offer itself used to wait for the feed's next flush, since it follows a frame that all devices share. Flushing all of them for each offer would have doubled a depot's writes in key scope. A partial flush now encodes the frames, writes them to the offer's recipient, and keeps the bytes for the others.

`depot.json` in store scope, 60 s, side by side, before and after, in two runs:

| | p50, ms | p99, ms | µs for each event | Bytes for each delivery |
|---|---|---|---|---|
| Before | 660; 564 | 4,576; 3,408 | 669; 714 | 68; 69 |
| After | 620; 564 | 4,048; 3,728 | 742; 852 | 73; 73 |

So the latency is unchanged within the noise, at 11 to 19% more CPU time and 6% more bytes. The epochs were 8 and 16 ms. The gain should be at 32 ms and more, where offers would otherwise wait longer; that was not measured.

## Not built: several loops
[Shards of the leader](leader-shards.md) is the simpler design that was built instead.

One node's loop is saturated at 36,000 to 50,000 events/s of small stores. Three quarters of it are the leader, the sequencers and the relay, as cache misses on each store's state. A design that keeps one Raft host:

1. Divide the partitions into a fixed number of shards, the same on all nodes. Each shard has a `Leader`, a `Relay` and sequencer counters, and a link is then between two nodes' shards. One envelope carries the batches of all shards.
2. `Engine.Flush` runs the shards through an injected parallel loop, and then the host. The simulator runs them in sequence. Calls from a shard into the host take a mutex, and queries between iterations need no change.
3. The change feed needs a cursor for each shard, and the key index a share of its memory for each.

The whole node costs 76 to 82 µs for each such event at 50,000 events/s, so I estimate that eight cores would then carry 70,000 at a p99 of 100 ms, and not 100,000. Today, 36,000 events/s have a p99 of 390 to 470 ms. On a Xeon with much stolen time, 24,000 had 266 ms against 157 before, in one run each, so epochs have no shown gain there.
