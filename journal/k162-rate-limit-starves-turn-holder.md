# K162: at a store's rate limit, HTTP writers could not use their turns

Status: fixed

**Found** by an independent tester of the queue's fixes. With `--store-event-rate 100`, five writers with turns made 0 to 4 commits each in 50 s, and the others about 14. Release 0.2.0 gave them 6 to 10.

**Cause.** The request for a turn ends the client's wait for the rate ([K150](k150-store-rate-starves-distant-clients.md)), so the push with the token had the smallest burst and got 429. The turn expired during the retry delay, which started pauses.

**Fix.** A push with a token may be 8 s further ahead of the rate. It is still charged. The first version did not verify the token, which was [K186](k186-invalid-token-takes-store-rate.md).

**Tests.** `TestTurnHolderPassesTheRateLimitOfItsStore` failed before the fix.

**Rerun.** The script held, with and without its control: 9 to 14 commits each, and no push with a token was refused.

**Cost.** A store may be 10 s ahead of its rate.
