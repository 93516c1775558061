# K21: each leader change restarted a slow link's wait

Status: fixed

**Found** by the simulator, in one of 40,141 seeds with moves, restarts and slow links. After two handovers, a link of 1.5 s had no outcome within 60 s.

**Cause.** A slow link enters the queue after a wait, which only the leader knew.

**Fix.** After 3 s without an outcome, a device reports that time as `wait_ms` in a new chain. A device could claim any wait, so a leader accepts it only in a client's first push, and only in the 10 s after the store's first push. With the same leader, the wait survives a new chain anyway; see [K109](k109-live-device-starves-behind-backlogs.md).

**Tests.** `TestSlowLinkKeepsItsWaitAcrossLeaders`, and the scenario `stalled_upload.txt` in both SDKs. The original seed is not recorded and belongs to older code, so it was not rerun.

**Cost.** A new optional field in `lineal.v1`, which older nodes ignore. Older SDKs do not send it. After a leader change, slow links that have waited enter at once, and the others wait for their round trip.
