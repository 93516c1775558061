# K575: a repeated push loses its position behind devices

Status: fixed

**Found** by an independent tester of contention, with the script `contention/repeated-push-starves-behind-devices`. An HTTP writer with a timeout of 1 s got no turn in 75 s beside devices with round trips of 1.5 s.

**Cause.** A closed request left the rebase queue, and its repetition entered at the end.

**Fix.** The repetition enters at its earlier position. Devices never see a turn, and its dependents are replayed after its push anyway. Lazy events behind it enter again. Keeping a closed request in the queue instead would have let abandoned requests hold the store.

**Test.** The script `turn_age` and `TestExpensiveWritersHaveBoundedWaits/repeated_request`. `TestRepeatedTurnsKeepPromises` checks P6 and P7 with such repetitions.

**Cost.** None was measured. A request does lose its position if a later event with one of its keys is being committed just then.
