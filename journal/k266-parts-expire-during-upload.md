# K266: a snapshot's first parts expire during a long upload

Status: fixed

An independent tester of the fix of [K250](k250-typescript-worker-on-a-slow-uplink.md) found it. The TypeScript worker uploaded a view of 48 MB at 32 KB/s, and one of 90 MB at 60 KB/s. The node's snapshot files grew to 28 and 49 in 600 s, and were 26 and 50 after 900 s. The worker reported no error. Both runs were stopped during the first upload round.

## Cause
A part without a manifest is deleted 10 minutes after its upload (`snapshotstore.GracePeriod`). Only a posted manifest renews it, and both workers posted one only between rounds. By that code, an upload of over 20 minutes never completes: the parts that one round leaves expire during the next.

## Fix
Both workers post the manifest every 2 minutes during a round. They use a timer, because a part may wait minutes for the uploads of other stores ([K265](k265-parallel-uploads-below-minimum-rate.md)).

## Test
Both use a fake clock. Without renewals, `TestPartsDoNotExpireDuringALongUpload` lost 520 of 1,000 parts, and "the worker posts its manifest during an upload, before the node's grace period ends" failed.

## Cost
One request every 2 minutes for each store that is uploading.
