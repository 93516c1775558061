# K280: the next LiveStore leader cannot open its files after a shutdown

Status: open

Found by the author of [K278](k278-livestore-tab-repeats-batch.md)'s fix, with the same load, in 2 of 35 runs with that fix and none of 10 without it. The leader's tab shut its store down and stayed open. The next leader's worker logged `NoModificationAllowedError` from `createSyncAccessHandle`. The two other tabs each accepted about 300 commits that stayed pending, and a new tab did not open the store within 30 s.

## Cause
Unknown. The error suggests that the tab releases the leader's lock before its worker has released the OPFS access handles.

## Test
None. With two tabs, these attempts to force the timing in the old leader's worker left no commit pending:

- blocking its thread for 5 s just before the shutdown;
- blocking it for 8 s in `self.close`, or in the first `close` of an access handle;
- postponing `self.close` by 5 s and also blocking that first `close` for 5 s.
