# K265: a worker's parallel uploads fall below the node's minimum rate

Status: fixed

An independent tester of the fix of [K250](k250-typescript-worker-on-a-slow-uplink.md) found it. With four views of 3.3 MB and an uplink of 32 KB/s, the node had stored no part after 300 s, and the TypeScript worker reported "context canceled". At 48 KB/s none was published in 330 s, while one store alone took 71 s.

## Cause
The worker uploaded four parts of each of four stores at a time. A node ends a request body that falls 30 s behind 4 KiB/s, so that needs 64 KiB/s.

## Fix
A worker's stores share four uploads, or `concurrency` if that is more, in FIFO order. The default needs 16 KiB/s. The Go worker had the same mistake, found by reading the code.

## Test
"the worker's stores share four uploads, and a failed store releases its slots" and `TestStoresShareUploadSlots` counted 15 and 16 uploads without the limit. With real processes and four views over 20 KB/s, no upload failed in 105 s.

An independent tester published four views with each worker at 18 to 125 KB/s: directly, through nginx, with TLS, through a kernel rate limiter, and while nodes were killed or paused. All 20 runs completed.

## Cost and limits
Several stores upload with up to four times less parallelism, and a stalled upload holds its slot until it times out. An uplink below 16 KiB/s still fails for a view of four or more parts.

A small store waits for the parts of a large one. One that was due every second got 2 to 3 snapshots in 75 s instead of 49 to 59, beside a view of 12 MB at 32 KB/s. On a fast link where a proxy discarded the large store's uploads, it got 16 to 21 instead of 75.
