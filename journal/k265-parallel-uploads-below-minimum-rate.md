# K265: a worker's parallel uploads fall below the node's minimum rate

Status: fixed

An independent tester of the fix of [K250](k250-typescript-worker-on-a-slow-uplink.md) found it. With four views of 3.3 MB and an uplink of 32 KB/s, the node had stored no part after 300 s, and the TypeScript worker reported "context canceled". At 48 KB/s none was published in 330 s, while one store alone took 71 s.

## Cause
The worker uploaded four parts of each of four stores at a time. A node ends a request body that falls 30 s behind 4 KiB/s, so that needs 64 KiB/s.

## Fix
Each store uploads one part at a time, so the default needs 16 KiB/s. The first version shared four uploads between the stores, which caused [K362](k362-one-store-takes-all-upload-slots.md). The measurements below are of that version. The Go worker had the same mistake, found by reading the code.

## Test
"four stores make four uploads at a time, also after one has failed" and `TestEachStoreUploadsOnePartAtATime` counted 15 and 16 uploads without the limit. With real processes and four views over 20 KB/s, no upload failed in 105 s.

An independent tester published four views with each worker at 18 to 125 KB/s: directly, through nginx, with TLS, through a kernel rate limiter, and while nodes were killed or paused. All 20 runs completed.

## Cost and limits
Stores upload with four times less parallelism. An uplink below 4 KiB/s for each uploading store still fails.
