# K202: at a store's rate limit, a writer whose replay changed its keys starved

Status: fixed

**Found** by an independent tester of the queue's fixes. With `--store-event-rate 100` and a saturated store, a writer with `wait_for_turn` derived one of its keys from its base. In three runs of 40 s it made 0, 1 and 0 commits. With constant keys it made 16, and with release 0.2.0 it made 9 and 11.

**Cause.** A push that its turn does not cover loses that turn, and asks for one on the whole store. The fix of [K186](k186-invalid-token-takes-store-rate.md) answered 429 between those two steps.

**Fix.** The leader verifies the token before it compares the keys.

**Tests.** `TestTurnHolderWithOtherKeysGetsANewTurnAtTheRateLimit` failed before the fix.

**Rerun.** The script held in 2 of 2 runs with 15 commits, and with its control.

**Cost.** None measured.
