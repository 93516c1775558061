# K238: timing the reducer for a backlog blocked the device for most of a minute

Status: fixed

An independent tester of the fixes found it. The timing of [K139](k139-seq-probe-hangs-reducer.md) caused it, the fix of [K208](k208-quadratic-reducer-blocks-device.md) made it several times worse, and no release had it. A device went online with 100 pending events with keys, in a new store. Its reducer took a constant 5 ms. Go's `Status` blocked for 44 s and TypeScript's event loop for 23 s at a time. Pushes timed out on a healthy link, and the sync took 45 and 69 s, against 1 s with release 0.2.0. With 1,000 events and 1 ms it took over 50 s.

**Cause.** Each event was timed 20 to 50 times, and one push replayed up to 1,024 events without a pause. The push's timeout counted from before that replay, so the device timed out and replayed them again.

**Fix.** A push takes no further event after 250 ms of timing. The node's response starts the next one. The longest block is now 1.2 s, and nothing times out.

| Rejected | Reason |
|---|---|
| Widening the events beyond a time limit | They would lose their conflict keys (G9) and delay other writers. |
| Reusing the result for an event type | A loop that depends on the payload would hang the device. |

**Limits.** The number of runs is unchanged, so those backlogs still take 22 to 27 s. The answer to an offer cannot be split; see [K256](k256-timing-starves-contended-backlog.md).

**Tests.** `TestTimingSplitsThePushOfABacklog` in `internal/device/syncstate` and its twin in `loop-guard.test.ts` failed without the fix.

**Cost.** At most one round trip for each 250 ms of timing.
