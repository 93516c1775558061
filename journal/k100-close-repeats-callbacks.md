# K100: after a clean `close`, TypeScript repeats completed callbacks and never makes later ones

Status: fixed

An independent tester of views found it. With an `onOutcome` of 50 ms and runs of 4 s, every run made the same first 98 of 200 calls.

**Cause.** A checkpoint needed an empty callback queue, so `close` stored nothing while calls were left.

**Fix.** A checkpoint may be taken at any time. It stores the position of `onConfirmed` as `callbackCursor`, and the outcomes that wait for `onOutcome` as deferred. Both fields existed for snapshots and for outcomes out of order. No call starts after the grace period of `close`. Batches that wait next to each other share one call, and the limit of 4 MiB counts only waiting events.

A checkpoint that lags behind the machine was rejected: it needs the view at an earlier cursor for each full copy, and cannot cover a part of one batch's outcomes.

**Tests.** "close stores the completed calls while ... hangs" and "the batches that arrive during a call of onConfirmed share the next" in `callbacks.test.ts`; all failed without the fix. A test in `recovery.test.ts` had used a failing callback to lose its checkpoints, and now uses a storage that discards them. The original script: 200 commits and 0 repeated calls; the control holds.

**Cost.** Each checkpoint repeats the outcomes that still wait, so beyond 1,024 of them it has the delay of a catch-up. After a reopen, the unfinished calls of `onConfirmed` wait until the store is live, and can follow the calls of `onOutcome` for the same events. No change of format.
