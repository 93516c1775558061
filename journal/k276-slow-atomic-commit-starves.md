# K276: a Go atomic commit with keys and a slow reducer starves beside another writer

Status: partly fixed

An independent tester of the fix of [K256](k256-timing-starves-contended-backlog.md) found this gap in it. Commit 5cb4fc9 has it too, and no release does. A device went online with pending events with keys, while another committed a whole-store event every 300 ms (G8).

| Pending events, reducer | Go 0.2.0 | Go | TypeScript |
|---|---|---|---|
| An atomic commit of 200, 5 ms | 3 to 4 s | No commit in 50 s | 7 s |
| A backlog of 100, 20 ms (one run) | 10 s | No commit in 35 s | 17 s |

**Cause.** Only an answer to an offer that spent 1 s on timing ended the timing of its backlog. A push that reached the limit did not, so the next attempt was as late.

**Fix.** In both SDKs, a late push ends it too. The atomic commit then took 4.6 s, in 2 of 2 runs. Its events are ordered like whole-store events.

**Open.** The backlog with 20 ms still starves. Its pushes probably each stay below 1 s; that was not traced. Ending the timing after an answer of 250 ms did not help. The timing may not be the cause at all: without keys, nothing is timed, and that backlog had no commit in 50 s either, also with 0.2.0 (one run each).

**Tests.** `TestTimingStopsAfterALatePush` and its twin in `loop-guard.test.ts` failed without the fix. [`slow-backlog-starves`](../repro/sdk/slow-backlog-starves/README.md) is expected to fail.
