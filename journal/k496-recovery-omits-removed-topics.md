# K496: a recovery does not push the events of a topic that the device has left

Status: fixed

**Found** by an independent tester of the TypeScript SDK.

**Symptom.** A technician finishes a job and leaves its key. After a restore, the event stays unresolved. Go did the same.

**Script.** `typescript/recovery-omits-events-of-removed-topics`

**Cause.** Only pending commits kept their keys in the subscription.

**Fix.** Lost events add their keys once the device has been live, when it is known which are lost. An event that then does not apply releases its keys until the next open. The first version kept them for as long as it was unresolved, and the tab simulation showed that `isChangingTopics` then never ended. Keys beyond the limit follow in later rounds. A lost whole-store event stays unresolved, because a token with topics cannot read what it depends on.

**Cost.** A backfill and two resets of the streams for each round, and again at each open while such an event is unresolved.

**Test.** `TestRecoveryPushesTheEventsOfMoreRemovedKeysThanASubscriptionHolds`, and the scenario `topics_recovery.txt`, which had expected the unresolved event.
