# Replication

## Problem

A node holds up to 1,025 Raft groups. They must share fsyncs and sockets, cost nearly nothing when idle, fail over within 0.45 s of a kill and 1.5 s of a pause, and run in a seeded simulator.

## Decisions

**Liveness per node, not per group.** With a heartbeat every 250 ms, 1,000 groups were measured at 16,000 messages/s and 4 to 9% of a core. Here `Tick` is never called. Nodes ping each other, and a follower trusts its leader while that node is live. A leader sends heartbeats only while a follower lacks something, and one every 20 s as a backstop. Each envelope says whether its sender hears the receiver, so a one-way partition looks the same from both sides.

| Idle, 1,024 groups on three simulated nodes | Envelopes per node and second | Bytes |
|---|---|---|
| Backstop heartbeats at random times | 74 | 3,147 |
| Aligned with the pings | 28 | 2,224 |

A real idle node used 2% of a core on a busy machine (4% in the first 20 s after its start); about a quarter of that was in replication and placement.

**Elections in a fixed order.** Each group ranks its replicas by a hash, 50 ms apart, instead of drawing random timeouts. The first round rarely splits, and the hash spreads the leaders. Idle groups wait 25 to 75 ms more. A closed connection starts the election at once; if the leader is alive, the pre-vote fails and nothing is lost.

**One task per disk lane.** The Host issues the next log write only when the last has completed, so whatever arrives during an fsync shares the next one. That is the group commit, and it needs no queue or timer in the node. A change of the commit index alone is never written.

**No I/O in `raft.Storage`.** That interface reads synchronously, which would stall every group on a cold read. Keeping the whole log in memory would instead turn each long lag into a snapshot. The log keeps terms and a suffix in memory. A miss is reported as a compaction with no snapshot available, the entries are fetched on their own lane, and Raft is prompted again.

**Handover ends the term for the caller.** The sequencer's state is tied to a term, so a leadership that has stopped being ready never resumes. A failed handover starts a new term and is not tried again for 10 s.

**A slow disk is judged against the peers'.** If all disks are slow, the cause is load, and an election would add to it. The first rule handed over to any replica whose last write took under 100 ms. It passed a simulation with equally slow disks, but under real overload the nodes are slow in turns: `small_stores.json` at 40,000 events/s on six cores, with latencies of seconds, caused 1,167 handovers and 111 other elections in one run. Now the peer's highest delay of the last 5 to 10 s must be a tenth of the leader's. The same run then had 13 handovers and 1 other election, and a run at half the rate 12 and 2. That matches the balancer evening out the leader counts after the start, though the counters do not say who asked. Other changes to the server lay between the two builds.

## Messages per entry

Raft sends an empty append to each follower after every commit, so an entry in a quiet group costs eight messages. Now the next append carries the commit index, or a heartbeat after 300 to 400 ms, and a group whose appends are being acknowledged sends no heartbeats.

| | Before | After |
|---|---|---|
| Bytes sent per small entry (`BenchmarkCommit`, 1,024 groups) | 376 | 274 |
| Host CPU on one node in 8 s, three alternating runs of `small_stores.json` at 5,000 events/s | 2.18, 2.14, 2.27 s | 1.80, 1.83, 1.91 s |
| Cores of all three nodes, same runs | 4.76, 5.00, 4.83 | 5.05, 4.72, 5.09 |
| Time per entry in `BenchmarkCommit`, 1,024 groups | 229, 232, 236 µs | 267, 277, 238 µs |

The Host got 16% cheaper, which is 3% of a node and disappears in the noise of the total. The benchmark's time got no better, and in two runs worse; it is mostly the in-memory engine and the simulated network, on a machine that was heavily loaded. The cost of the change is that a follower of a quiet group applies up to 400 ms later, so a read of the very last events is forwarded to another replica.

What remains is mostly allocation, in etcd raft's pointer-based messages and in the envelope's decoding. A hand-written codec was not tried.

## Failover

Longest gap between acknowledgements. Simulated: the worst of 4 seeds, 16 groups, 2 ms per fsync. Real: one run of `chaos.json` in store scope, five processes on ten cores of a shared machine.

| Leader's fault | Simulated | Real | Target |
|---|---|---|---|
| Kill | 118 ms | 129 ms | 450 ms |
| Kill and restart on an old disk | | 158 ms | |
| Pause | 1,085 ms | 1,134 ms | 1,500 ms |
| Partition | 1,085 ms | 1,090 ms | 1,500 ms |
| Outbound partition | 1,086 ms | 1,098 ms | 1,500 ms |
| Inbound partition | 1,238 ms | | 1,500 ms |
| Stalled disk | 1,105 ms | | |
| Handover | 23 ms | | |

With a depot of 5 million events at 2,000 events/s, wiping a follower caused a gap of 48 ms, and killing the leader 18 s after that follower restarted a gap of 91 ms, so its snapshot had finished by then (one run).

The first version of the simulated test showed 20 ms for a stalled disk. It counted commits on any replica, and the followers kept applying while the leader could acknowledge nothing.

The 1 s peer timeout could be shorter. It was left there because a false suspicion costs more than the time gained.
