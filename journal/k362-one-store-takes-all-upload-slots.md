# K362: one store's slow or stalled uploads delay a worker's other snapshots

Status: fixed

An independent tester measured this regression of [K265](k265-parallel-uploads-below-minimum-rate.md); no release had it. A small store that was due every second got 2 to 3 snapshots in 75 s instead of 49 to 59, beside a view of 12 MB at 32 KB/s. Where a proxy discarded the large store's uploads, it got 16 to 21 instead of 75 (C22).

## Cause
All stores shared four upload slots, and one store could take all four.

## Fix
In both workers, each store uploads one part at a time, and the shared slots are gone. `concurrency` bounds the stores and thus the uploads.

## Test
"the stalled uploads of a large view delay no other store" runs the TypeScript worker against a real node. Without the fix it failed after 25 s and eight timeouts of the large store; now it takes 0.7 s. `TestEachStoreUploadsOnePartAtATime` failed too. The run at 32 KB/s was not repeated.

## Cost
A large view waits for one round trip after each part of about 1 MiB.
