# K107: the state of idle stores exceeded the memory budget

Status: fixed

**Found** by an independent tester of overload. One small push to each of about 100,000 stores took a node with a budget of 256 MiB to 396 to 465 MiB.

**Cause.** A leader kept each store's `Sequencer` for 30 to 60 s after its last push, and reserved only its events. A heap profile had about 3.3 KB for each store. The links of clients, the subscriptions and the logs of the change feed were not counted either, and the maps of a `Sequencer` kept the size of its longest push.

**Fix.** The use `store_state` counts all of these. Beyond its share, the least recently flushed stores discard at once what the idle timeout would: unused links, empty chains, spare capacity, and then the `Sequencer`. The next push reads the head, and looks up duplicates and conflicts in the log. Turns, queued events and lagging chains stay. No push is refused for this state.

Two things that the first version got wrong, both found by reading:
- It kept the empty chains of connected devices. With a store for each device, they could have taken all free memory, and every push would have been refused.
- `IsIdle` ignored the queued events of closed connections. Only their links had kept the `Sequencer`.

**Tests.** `TestIdleStateFitsItsReservation` compares the heap with the reservation for many stores, many client IDs and long pushes. `TestReleaseOfIdleStateChangesNoAnswer` sends the same random pushes to a leader that discards state and to one that does not. `testdata/idle_state` has the state that must stay.

**Rerun.** The script held: a peak of 212 MiB after 180,096 stores, against 459 MiB after 115,742 before. A second run had 213 MiB, the control 158 MiB, and 20,000 pushes of 100 events 205 MiB. With 5,000 devices that each wrote to their own store, the node peaked at 191 MiB.

**Cost.** Beyond the share, a store's first push after a pause needs two reads, and the leader forgets its clients' round trips and penalties. An idle node with 2 GiB keeps about 35,000 such stores, by arithmetic.
