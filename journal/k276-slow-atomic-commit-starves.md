# K276: a Go atomic commit with keys and a slow reducer starves beside another writer

Status: fixed

An independent tester of the fix of [K256](k256-timing-starves-contended-backlog.md) found this gap in it. Commit 5cb4fc9 has it too, and no release does. A device went online with pending events with keys, while another committed a whole-store event every 300 ms (G8).

| Pending events, reducer | Go 0.2.0 | Go | TypeScript |
|---|---|---|---|
| An atomic commit of 200, 5 ms | 3 to 4 s | No commit in 50 s | 7 s |
| A backlog of 100, 20 ms (one run) | 10 s | No commit in 35 s | 17 s |

**Cause.** Only an answer to an offer that spent 1 s on timing ended the timing of its backlog. A push that reached the limit did not, so the next attempt was as late.

**Fix.** In both SDKs, a late push ends it too. The atomic commit then took 4.6 s, in 2 of 2 runs. Its events are ordered like whole-store events.

**Second cause.** The backlog with 20 ms still starved, and ending the timing after an answer of 250 ms did not help. Go flushed after each envelope, so it replayed for each offer that had arrived during the last replay. It fell ever further behind, and answered only outdated offers. TypeScript reads the waiting messages first. Release 0.2.0 has this cause too.

**Second fix.** After a replay of 100 ms or more, Go only reads for 10 ms. The time until all 100 events were in the log, in one run each:

| Scope | 0.2.0 | Now |
|---|---|---|
| Keys | Over 50 s | 17 s |
| Whole store | Over 50 s | 42 s |

**Tests.** `TestTimingStopsAfterALatePush`, its twin in `loop-guard.test.ts`, and `TestOffersThatArriveDuringASlowReplayShareOneAnswer` failed without their fixes. The tester's script, `slow-backlog-starves`, held in 3 of 3 runs, and so did its control.

**Cost.** A push or answer waits up to 10 ms after such a replay. The backlog's first event commits after 17 s, against 10 s with 0.2.0.
