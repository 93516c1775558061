# K685: the test of token expiry fails on a busy machine

Status: fixed

**Found** by two full CI runs on a busy machine. `TestTokenExpiry` counted a dial during a token's lifetime.

**Cause.** Inferred: its tokens last 3 to 4 s and are refreshed after up to 80% of that, so a stall of 0.6 s lets one expire. The device then rightly reconnects.

**Fix.** The test requires one of five lifetimes to pass without a dial. Without refreshes in place, none would.

**Test.** The test itself.
