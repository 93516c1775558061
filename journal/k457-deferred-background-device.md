# K457: a device with batches got no outcome of a deferred push

Status: fixed

**Found** by an independent test, before any release had it. With `--client-event-rate=20`, a device with a contact interval of 60 s pushed 450 events. The push timed out although it had committed, and `waitUntilSynced` returned 12 s late.

**Cause.** The node paused the connection 10 s after it had received the push, which was still deferred.

**Fix.** Each batch that the node forwards postpones the pause.

**Rerun.** `repro/sdk/deferred-background-device-times-out` held. `TestDeferredPushEndsThePauseOfADeviceWithBatches` is the regression test.
