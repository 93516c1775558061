# K163: an HTTP push with empty scopes starved behind the devices' backlogs

Status: fixed

**Found** by an independent tester of the queue's fixes, with the load of [K109](k109-live-device-starves-behind-backlogs.md): 300 devices with whole-store backlogs. A push with `"conflict_keys": []` and its retries got 503 every 15 s, for 45 and 60 s in two runs. Behind 100 devices, it committed after 8 s.

**Cause.** The fix of [K72](k072-independent-event-waits.md) promised a wait of 2 minutes, but the node's backend ends a request after 15 s unless it waits for a turn. One round of the backlogs takes 20 s, and K109's fix kept the position only for devices.

**Fix.** Such a push is exempt from that timeout too, and its retry keeps its position among the waiting events.

**Tests.** `TestOnlyIndependentPushesLiftTheTimeoutOfTheBackend` and `TestIndependentAppendKeepsItsProgressInARetry` failed before the fix.

**Rerun.** The first request got 200 after 20.6 s.

**Cost.** If a leader answers reads but commits nothing, such a push gets its 503 after 2 minutes instead of 15 s.
