# K568: events with two conflict keys livelock a store

Status: fixed

**Found** by an independent tester of contention, with the script `contention/two-key-events-livelock`. 50 devices offered 100 events/s with two of 20 keys each. 28 a second committed, and waits reached two minutes.

**Cause.** An event that passed any other counted as reordered, and invalidated every dependent event with several keys. So did each lazy event. Each dependency then cost a round trip, and nothing merged the pushes.

**Fix.** Two dependencies of one queued event keep their order, and nothing becomes lazy while an event needs such an order. Passing then invalidates nothing; see [the design](queue-progress.md).

**Test.** `TestTwoKeysAreNotMuchSlowerThanNone`, `TestRandomKeysAreNeverMuchSlowerThanNone`, the script `passing`, and `IGNORE_PASSING` in `spec/lazy.pml`.

**Cost.** An event can wait for an unrelated one, if a third depends on both. Independent events are published while an event with several keys waits.
