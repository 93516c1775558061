# Checking a history

## Problem
A depot run has 120,000 live events, 36 million deliveries and 5 million preloaded events. A fleet has
120 million live events on many machines. The checker must judge all of it without sharing logic with the
server or the client, and P6 is about something that no message shows: what a rebase function saw.

## Deliveries
| Option | Size for a depot | Why not |
|---|---|---|
| One record for each delivery | 36 million records | Too large to write, and slower than the run |
| The client's own cursor hash | 16 bytes for each device | It is the product's logic, so it proves nothing |
| A chained digest for each run | Small | The checker must rehash the log once for each distinct start |
| **A sum of `mix(seq, hash)` for each run** | 30 runs for each device | Chosen |

A sum is order-sensitive because each term includes its sequence number, and the digest of any range is
the difference of two prefix sums. So the check costs one subtraction for each run. The preload's digest
can be computed in parallel for the same reason. Runs end after 4,096 live events, which locates a
violation to about two seconds of a depot.

Preloaded events are not stored at all. The final logs are read after the actors have stopped, so the
recorder knows every position within the preload at which a run starts or ends, and keeps prefix sums only there.

`go test ./internal/harness/checker -bench Depot`, on a busy AMD EPYC: recording costs 182 ns for each
delivery, with events that miss the cache, and checking the depot takes 1.0 s.

## P6
The workload's conflict rule covers only the 15% of events that are conditional, and only their job.
To check P6 for every event, the app's reducer keeps chained digests in the view: of all events, of the
whole-store events, and for each key. The rebase function records the digest for its result's scope. The
committed version must have a record whose digest equals that of the final log just before it. This
catches a missed event, an extra one (a tentative event that was evicted) and another order.

A drop has no sequence number. The checker searches for a position between the device's neighboring
events at which the recorded digest matches and the job's revision differs from the expected one.

Replays are pruned when the outcome arrives, to those of the final version and, in store scope, the final
position. That leaves about one for each event. Pruning can only cause a false alarm, never hide a violation.

Known weakness: in a real run the rebase function cannot tell a replay for the server from one for the
app's view. If the app reads its view exactly when the device is at the position before its event, that
replay counts as evidence. A real bug affects many events, so some are still caught. The simulator records
only replays for the server.

## Many machines
No check compares the clocks of two actors. A file lists stores in ascending order, so `check` merges any
number of files with a few stores in memory. The price is that "a read includes every event acknowledged
before it began" is not checked from histories; the simulator checks it, with its one clock.
