# K186: pushes with an invalid token took a store's whole rate

Status: fixed

**Found** by an independent tester of the queue's fixes. With `--store-event-rate 100`, one writer sent the token of no turn, under a new client ID each time. Five other writers made no commit in 35 s, in 2 of 2 runs. Without the token, they made 20 to 27 each.

**Cause.** The fix of [K162](k162-rate-limit-starves-turn-holder.md) gave each client ID one push of 8 s beyond the burst, without a check of its token. That kept the store further ahead of its rate than any other push may be.

**Fix.** A push with a token that exceeds a rate goes to the leader with `requires_turn`. Without a valid turn it gets 429 and is not charged. The limiter no longer has state for turns. That also ends the 429 for valid tokens behind a load balancer: 4 in a run with three nodes before, and none after.

**Tests.** `TestInvalidTokenDoesNotPassTheRateLimitOfItsStore` failed before the fix. `TestPushLimiterChargesAPushBeyondTheBurst` replaces the test of the removed state.

**Rerun.** The script held, with and without its control: 21 to 29 commits each.

**Cost.** Such a push reaches the leader before its refusal, and counts in the metric of refusals even if it commits.

**During an upgrade.** A leader of 0.2.0 ignored the flag and committed the push. Through an upgraded node, the other writers made no commit in 3 of 3 runs of the script `repro/serving/invalid-token-during-upgrade` of 02d9d12f. The events of such a push now travel in a new field, so that leader sees none and refuses it, and the node answers 429. The other writers made 15 to 20 commits each, and 14 to 19 in the control. `TestLeaderThatIgnoresRequiresTurnSeesNoRecords` failed before that. Until its leader is upgraded, a push with a valid token gets 429 beyond the rate too, as in 0.2.0.
