# K572: writers of a counter wait 109 s

Status: fixed

**Found** by an independent tester who recorded clients' requests, with the script `record/counter-starves-writers`. 50 devices committed 20 events/s, and single ones had no outcome for 109 s.

**Cause.** A chain gave up its ticket when it entered the queue. Each cascade of replacements removed the last entries, and they then waited behind all other chains, any number of times.

**Fix.** A chain keeps its ticket until its entry commits. The limit on entries now applies only to the scopes of the cascade; see [the design](queue-progress.md).

**Test.** `TestExpensiveWritersHaveBoundedWaits/counter` and `TestSerialKeyDoesNotDelayOtherKeys`.

**Cost.** None was measured.
