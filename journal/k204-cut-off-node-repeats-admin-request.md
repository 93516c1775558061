# K204: a cut-off node repeated an abandoned `drain`, and a paused one executed an abandoned `add`

Status: fixed

An independent tester of the command line found both through nginx. Every command exited with 0.

- One node was cut off from its peers. `admin drain` succeeded through another within 0.3 s, and `admin activate` cancelled it. When the links returned, the drain began again (R13), in 3 of 3 runs. Release 0.2.0 held in 2 of 2, because its command waited until the first request had expired. The fix of [K190](k190-status-fails-behind-nginx.md) ended that wait.
- One node was paused during `admin add` and `admin remove`. When it resumed, it registered the address again under a new ID, in 3 of 4 runs. Release 0.2.0 did so with several URLs.

## Cause
A node repeated a request to the controller for 10 s, also after its caller had left. The check of [K200](k200-abandoned-admin-request-executes.md) left out `add`.

## Fix
The node stops repeating a request when its caller leaves. `add` has the check too.

That left the copies that a stalled link delivers later. Each copy now has the `base_version` of K200. If the caller gave none, the node sends the version of its own map, and repeats the request with a newer one while the caller waits.

## Test
`TestCancelledRequestIsNotRepeated` in `placement` failed without the cancellation, and `TestAbandonedNodeAdditionIsNotExecuted` in `node` without the check. With links that discard their bytes, the script then held in 2 of 2 runs. No address was registered again in 3 of 3.

`TestLateCopyOfARequestReversesNoLaterOne` in `placement` failed without the version. The script with stalled links failed just before that fix, and then held in 2 of 2 runs of three rounds, with reset links, and in its control.

## Cost
`admin add` takes 0.1 s longer.
