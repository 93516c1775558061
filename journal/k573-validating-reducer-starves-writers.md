# K573: a validating reducer gets its device evicted

Status: fixed

**Found** by an independent tester who recorded clients' requests, with the script `record/validating-reducer-starves-writers`. With a reducer that refuses any number but the next, 11 to 20 of 60 devices had no outcome for 45 to 98 s.

**Cause.** A device whose reducer failed on another's outdated queued event left its offer unanswered, or ended its chain. The leader evicted it as slow, and saw no cascade.

**Fix.** The device sends a partial answer, which proves only the events before the blocked one. The omitted events count towards a cascade. That also removed the restart for circular waits; see [the design](queue-progress.md).

**Test.** `TestExpensiveWritersHaveBoundedWaits/validating_reducer`, the script `partial_replay` and the scenario `queue_failure.txt`. `TestReducerMayNeedItsAuthorsEarlierEvents` reports a blind write if the leader ignores the end of a partial answer.

**Cost.** `Replay` has a new field. Devices with the SDKs of 0.4.0 stay silent as before: in one run, 6 of 60 waited over 45 s, and the longest 68 s.
