# The node loop, and the link between relay and leader

## Problem
Any node serves any store, so most pushes and updates cross a connection between nodes, and connections lose messages. A lost `Replay` followed by a delivered one would commit a version that its author had changed, and a lost update is a gap for every device on the node. Detection must not cost a timer or a heartbeat for each store: a fleet node follows tens of thousands.

## Where to number messages
These options were compared by reasoning, not measured.

| Numbering | Idle cost | A loss resets |
|---|---|---|
| For each store | A heartbeat for each store, to notice the loss of its last update | One store |
| For each partition | A heartbeat entry for each of 1,024 partitions | One partition |
| For each pair of nodes (chosen) | One empty batch a second in each direction | Every store on that link |

TCP loses data only when the whole connection fails, so a finer unit would rarely reset less. `TestIdleStoresCostNothing` holds 1,000 subscribed stores to one batch a second and no sequencer.

The leader chooses the session ID in a first round trip. With an ID from the relay alone, a delayed copy of an old link's batches would be executed again, and no clock may order the IDs across restarts.

## Finding a leader
The relay asks a partition's replicas, at a tenth of the time since the loss (5 to 250 ms), and follows the highest term. A broadcast by each new leader would be faster by at most that tenth, but needs a connection from every node to every other.

**A bug that a real-node test found.** After 3 s without a leader, each search failed the waiting requests at once. The answer to the search then found the route unused and attached nothing. A client that retried one request at a time never recovered, although the partition had a leader. 7 of 16 processes that repeated the test hit it. The seeded test with a lossy network had missed it, because it always held a subscription.

## Handovers
The balancer moves leaders without any fault. Ending the term at once failed the appends in flight with an unknown outcome. `TestLeadershipTransfersFailNoAppend` makes 12 transfers under about 2,650 appends:

| Change | Failed appends in each run |
|---|---|
| End the term at once | 79, 83, 84 |
| Keep confirming the term's proposed entries, and ignore new input | 2, 4, 4, 6, 5 |
| Once all proposals are answered, let the relay repeat every other request | 0 in 8 runs |

Repeating every append at the next leader would be simpler, but a client would then be told `duplicate` for an event that it sent once. A first design drained all partitions before a shutdown; the closing term made that unnecessary. It also opened a hole, which the simulator found: a replica that was rebuilt while its term closed applied old entries again, and they confirmed newer proposals.

**Pauses.** That test once failed while its process was being paused. With six `SIGSTOP`s in each run:

| Pause | Failed runs before | After |
|---|---|---|
| 0.1 to 0.7 s | 1 of 18 | 0 of 218 |
| 0.85 to 1.8 s | 0 of 18 | Not run |
| 2.1 to 3 s | 18 of 18 | 0 of 18 |

Only the Raft host ignored its own pauses. The relay counted them against its links (2 s, or 0.8 s once it knows a new leader), and the leader against sessions, closing terms and offers. All three now use the same clock. In an earlier batch of 60 short-pause runs after the fix, 2 processes ended without any output, for an unknown reason.

Reading for other causes found one that needs no timeout: if a node's next term started in the flush that applied the last entries of its closing one, their answers were discarded. Either may have caused the failure with short pauses.

**Status.** `lineal status` showed unavailable partitions in 54 of 1,923, 92 of 3,074 and 141 of 1,842 polls during a drain, while no append failed and the slowest took 94 ms. It asked each node once, and a leadership in transit is on none. Counting a node that is handing over would still miss the election itself. It now asks the replicas of such a partition again, for up to the timeout of a handover, and three drains showed none. A status during a real outage takes 1 s longer.

## The loop
Inputs are closures in one slice under a mutex. The loop takes all of them, flushes the engine once and sends one envelope to each peer, so batches grow with the load and no timer delays a push. I rejected letting the submitting goroutine run the turn itself: it saves one wake-up, but the gateway calls the backend under its own locks, which the updates then need. That holds only for subscriptions, so pushes, peer messages and disk completions now do it under light load; see `fan-out.md`.

A device message cannot block. If the inbox is full, a marker takes its position in the queue and resets the store's subscription. A flag beside the queue would let a later message of the same chain pass the loss.

In a profile of one of three nodes under `small_stores.json` (10,000 events/s, key scope, on a machine that was shared and saturated), the loop took 30% of the CPU and the gateway's fan-out 33%. Within the loop, replication took about two thirds, and the leader with its sequencers about a fifth. With 1,000 stores in 1,024 partitions nearly every event is its own Raft entry, so that workload is bounded by Raft's cost for each entry.

Under `lan.json` (2,000 events/s, key scope), the loop took 9% of a follower's CPU and the peer transport 13%; system calls, mostly the fan-out's, took 47%.
