# K475: a revoked key made a correct decision count as stale

Status: fixed

**Found** by a technician's app in Chromium, with random revocations, in one of seven runs. The device had pushed an event with the key `job/5`. Its token then lost that key before the confirmation arrived. The outcome was `confirmed`, as it should be, but its `reason` and `staleDecisionCount` blamed the app's conflict keys.

**Cause.** The author [repeats its decision](stale-decisions-and-shared-views.md) on the confirmed view. A removed key stays in the subscription until its pending events have outcomes, but a revoked one cannot, so that view lacked the events which the decision had read.

**Fix.** Both SDKs skip the check unless the subscription follows the event's original and its committed keys.

**Test.** The scenario `topics_revoked_decision.txt`.
