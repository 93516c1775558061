# K392: two React hooks show half of an atomic commit

Status: fixed

**Found** from a tester's lead, in Chromium and without a fault. Release 0.2.0 has it too.

**Symptom.** Two components each showed one balance, while the page committed atomic transfers between them. The sum was wrong in 241 and 258 of about 300 frames. With one hook for both balances, it never was.

**Cause.** Each hook had its own timer of 32 ms. The timers drift apart, and the store changes between them. The first guess was that the hooks must mount at different times, but that control failed too.

**Fix.** The hooks of a store share one timer. A component that mounts or renders for another reason still reads the current view. So each run of a query renders the delayed change in all hooks, in a microtask before the next paint.

**Test.** Both cases of "two hooks show a whole atomic commit …" in `browser.test.ts` failed without the fix. The script (`repro/sdk/hooks-split-atomic-commit` in commit a0d86d5) and its control hold.

**Cost.** On a busy store, a component that runs its query more often than every 32 ms makes the other hooks render as often. Its layout effects can still see the earlier DOM of other components.
