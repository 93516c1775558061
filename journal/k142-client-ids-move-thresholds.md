# K142: new client IDs moved a store's thresholds, and let a silent device hold the queue

Status: fixed

**Found** by reading.

**Cause.** Every client ID counted as a link for up to a minute. IDs of HTTP pushes could make all devices count as slow, and those of a device that keeps restarting with a random ID could raise every timeout. Each new ID also got a position and a timeout without having answered anything.

**Fix.** Only open connections count, and all other IDs together as one link. After three devices in quick succession have timed out without ever answering, such a device must answer a probe before it enters.

**Limit.** A client that holds more connections than all other writers together, or that answers once under each ID, still gets more than its share. Only a share for each token could prevent that.

**Tests.** `TestClientIDsWithoutAConnectionDoNotMoveTheThreshold` and `TestSilentDeviceGetsBoundedShareUnderNewClientIDs` failed before the fix.

**Cost.** For 10 s after such timeouts, a device's first conflict takes one more round trip.
