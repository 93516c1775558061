# K280: the next LiveStore leader cannot open its files after a shutdown

Status: fixed

Found by the author of [K278](k278-livestore-tab-repeats-batch.md)'s fix, with the same load, in 2 of 35 runs with that fix and none of 10 without it. The leader's tab shut its store down and stayed open. The next leader's worker logged `NoModificationAllowedError` from `createSyncAccessHandle`. The two other tabs each accepted about 300 commits that stayed pending, and a new tab did not open the store within 30 s.

## Cause
The web adapter releases the leader's lock first, and only then tells its worker to close, without waiting. The next worker opens each file once. If the old one still has an access handle, that start fails, and nothing repeats it or tells the tabs.

## Fix
In a leader's worker, `createSyncAccessHandle` now retries every 100 ms while another worker has the file, and warns after 1 s. LiveStore opens the files before it calls the provider, so importing the package installs the retry.

A worker stops retrying once its own tab has shut down. With the retry alone, the test's third leader never started: LiveStore cannot interrupt the open, so two workers competed for the files.

## Test
"the next leader waits for the files that the previous one still has open" in `sdk/livestore/test/tabs.test.ts` defers both the handles' `close` and `self.close` in the first leader's worker. Without the fix it logs the same error, and the commit stays pending. Deferring only one of the two, or blocking the worker's thread, does not show the bug. The load that found it held in 35 of 35 runs.

## Cost
The package's entry point has a side effect in workers whose name starts with `livestore-worker-`.
