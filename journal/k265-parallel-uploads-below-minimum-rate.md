# K265: a worker's parallel uploads fall below the node's minimum rate

Status: open

An independent tester of the fix of [K250](k250-typescript-worker-on-a-slow-uplink.md) found it. With four views of 3.3 MB and an uplink of 32 KB/s, the node had stored no part after 300 s, and the TypeScript worker reported "context canceled". At 48 KB/s none was published in 330 s, while one store alone took 71 s.

## Cause
The worker uploads four parts of each of four stores at a time. A node ends a request body that falls 30 s behind 4 KiB/s, so that needs 64 KiB/s.

## Fix
None has been tried. The stores could share one limit of uploads. `concurrency: 1` lowers the required rate to 16 KiB/s.

## Test
[`parallel-uploads-below-minimum-rate`](../repro/tools/parallel-uploads-below-minimum-rate/README.md).
