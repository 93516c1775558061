# K266: a snapshot's first parts expire during a long upload

Status: fixed

An independent tester of the fix of [K250](k250-typescript-worker-on-a-slow-uplink.md) found it. The TypeScript worker uploaded a view of 48 MB at 32 KB/s, and one of 90 MB at 60 KB/s. The node's snapshot files grew to 28 and 49 in 600 s, and were 26 and 50 after 900 s. The worker reported no error. Both runs were stopped during the first upload round.

## Cause
A part without a manifest is deleted 10 minutes after its upload (`snapshotstore.GracePeriod`). Only a posted manifest renews it, and both workers posted one only between rounds. By that code, an upload of over 20 minutes never completes: the parts that one round leaves expire during the next.

## Fix
Both workers post the manifest every 2 minutes during a round. They use a timer, because a part may wait minutes for the uploads of other stores ([K265](k265-parallel-uploads-below-minimum-rate.md)).

## Test
Both use a fake clock. Without renewals, `TestPartsDoNotExpireDuringALongUpload` lost 520 of 1,000 parts, and "the worker posts its manifest during an upload, before the node's grace period ends" failed.

An independent tester uploaded 36 MB in 50 parts over a proxy of 43 KB/s, with real processes. Each cell is one run.

| Worker | Go | TypeScript |
|---|---|---|
| With the fix | Published after 848 s, no part sent twice | The same after 857 s |
| With the fix, four stores of 9 MB on three nodes | The same after 848 s | The same after 857 s |
| Just before the fix (faab100) | Parts expired: the node had 35 files at 601 s and 33 at 751 s | The same, with 34 and 33 files |
| 5cb4fc9 | Not published after 841 s | Not published after 841 s |

The last row does not isolate this bug, because that version's uploads time out ([K250](k250-typescript-worker-on-a-slow-uplink.md), [K233](k233-restore-through-a-buffering-tunnel.md)).

## Cost
One request every 2 minutes for each store that is uploading.
