# K323: a LiveStore store that reopens after its shutdown hangs in Firefox

Status: fixed

Found by an independent tester of the LiveStore fixes. One tab with `guardAdapter` shut its store down and opened it again. In 5 of 5 runs `createStorePromise` did not resolve, and nothing reported an error. So did two tabs that reopened after a failed page, as the manual advises. Reloading the page held, and so did Chromium. Before [K279](k279-livestore-tab-starts-during-rebase.md)'s fix, 1 of 13 reopenings hung.

## Cause
The close message of the last port ends LiveStore's shared worker. By reading, the next store connects to that worker while it ends, and waits for a response. LiveStore's option `awaitSharedWorkerTermination` exists for this race, but blocks the shutdown while another tab is open.

## Fix
A guarded port closes without that message, so the worker ends with its last page. It still sends the message if the adapter awaits the termination, because that shutdown would otherwise never end.

## Test
"a Firefox tab reopens its store after a shutdown" in `sdk/livestore/test/tabs.test.ts` fails without the fix. "awaitSharedWorkerTermination ends the shared worker" covers the exception.

## Cost
The idle shared worker of a closed store can stay until its pages close.
