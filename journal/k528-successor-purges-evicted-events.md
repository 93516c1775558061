# K528: a successor purged the events that the former cluster had evicted (N3)

Status: fixed

**Found** by an independent tester of durability. The former cluster, which had deleted nothing, answered 503 for 1,000 events.

**Script.** `durability/successor-purges-evicted-events`

**Cause.** A takeover stopped only the former cluster's writes, and the successor did not know that it still ran.

**Fix.** A former owner with evicted events renews a hold in the archive, which postpones the purge of the stores from before the takeover. See [purges](purge-conditions.md).

**Cost.** Those stores stay in the archive until a grace period after the former cluster has stopped. One that is stopped for longer, or runs 0.4.0, has no protection. A node with evicted events reads one more object in each interval.

**Why the stopped cluster has no fix.** A cluster that stopped before the takeover leaves the same objects as one that was destroyed, and sends nothing. A successor must therefore treat both alike. Keeping the stores breaks the promised purge after every disaster, which is the usual takeover, and purging them costs the stopped cluster only stores that an operator has deleted a grace period earlier.

**Test.** `TestFormerOwnerKeepsItsEvictedEventsWhileItRuns`. `TestKnownBugStoppedFormerOwnerKeepsItsEvictedEvents` shows the stopped cluster, and is expected to fail.
