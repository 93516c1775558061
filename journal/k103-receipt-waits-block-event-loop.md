# K103: concurrent `receipt.wait()` calls blocked the event loop for a quadratic time

Status: fixed

**Found** by an independent tester of the SDKs. 40,000 calls took 7 to 8 s, longer than a tab keeps its ownership.

**Cause.** Each call added a listener to one `AbortSignal`, and `addEventListener` scans the earlier ones.

**Fix.** `raceSignal` keeps one listener and a set of callbacks for each signal, including a signal that the app passes.

**Test.** "concurrent waits for receipts share one listener on each signal" in `store.test.ts` counts listeners instead of timing the calls. It failed before the fix.

**Rerun.** The script held with and without its control: 40,000 calls took 174 ms on Node.js and 99 ms in Chromium, on a loaded machine.

**Cost.** None.
