# K528: a successor purged the events that the former cluster had evicted (N3)

Status: fixed

**Found** by an independent tester of durability. The former cluster, which had deleted nothing, answered 503 for 1,000 events.

**Script.** `durability/successor-purges-evicted-events`

**Cause.** A takeover stopped only the former cluster's writes, and the successor did not know that it still ran.

**Fix.** A former owner with evicted events renews a hold in the archive, which postpones the purge of the stores from before the takeover. See [purges](purge-conditions.md).

**Cost.** Those stores stay in the archive until a grace period after the former cluster has stopped. One that is stopped for longer, or runs 0.4.0, has no protection. A node with evicted events reads one more object in each interval.

**Test.** `TestFormerOwnerKeepsItsEvictedEventsWhileItRuns`. `TestKnownBugStoppedFormerOwnerKeepsItsEvictedEvents` shows the stopped cluster, and is expected to fail.
