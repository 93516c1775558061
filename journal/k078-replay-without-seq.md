# K78: stale edits commit if the reducer stores `seq`

Status: fixed, by [`seq` behind a method](seq-behind-a-method.md), which replaces the probes below

An independent tester of views found it. A reducer stored `event.seq` as a job's version, and the rebase function dropped edits of an older version. About 70% of the confirmed edits were stale, in both SDKs and without a fault.

## Cause

The deciding replay applied every unconfirmed event with `seq` 0: those of the rebase queue, the device's own earlier ones, and the earlier ones of an atomic commit. Its view was that of no prefix of the log.

## Fix

A replay for the server numbers the unconfirmed events from the cursor on. For an event with the whole store as its scope that is exact, because the server accepts only a replay on all earlier events in their final order. For an event with keys it is not. So such a version is widened if a predicted `seq` can have affected it: it gets the whole store as its `original_scope`, and keeps its keys in the log. Released nodes understand that. `skipEvent` and marks still see 0.

TypeScript notices a read of `seq` with a getter. Go cannot observe the read of a field, so it runs the reducer with the predicted value, the next one and a distant one with many divisors, and compares the writes and the failure.

| Rejected | Reason |
|---|---|
| Hide `seq` from reducers | Breaks every app that stores it. |
| Decide only once the dependencies are confirmed | One commit per round trip on a contended key, and in a device's own backlog. |
| Widen every Go event with an unconfirmed dependency | Exact, but any backlog that repeats a key would wait for the head and block all other writers, whatever its reducer does. |

The first version compared only the original keys inside an atomic commit. Seed 14,247 of the property test found a replacement whose new key was that of an earlier member.

## What remains

A Go reducer whose result is the same for the probed values and differs for the real one, as with `Seq%10 == 3`, is not noticed if its events have keys. `TestKnownBugReducerThatReactsToParticularSeqs` shows it. An exact fix needs `Seq` behind a method, which breaks every Go app, or the last row above. In both SDKs, the same values decide whether an event with keys fails by its own `seq`. [K152](k152-event-commits-below-predicted-seq.md) has added a fourth, the lowest possible one.

No rule in Go is both exact and within G9. The SDK sees only the results of the runs that it makes. So for any finite set of probes, a reducer that ignores `Seq` looks like one that reacts to a value outside the set. G9 requires one round trip for the first, however old the base, so the real `Seq` has no bound. G7 forbids that for the second. These ways around it were examined:

| Attempt | Result |
|---|---|
| No probe: widen every event with an unconfirmed dependency | Implemented and measured with the command below and `--conflict-scope keys`, twice each. `depot.json` is unchanged. With `hot_keys.json`, the p50 from commit to outcome rose from 286 and 278 ms to 772 and 788 ms, the longest gap between acknowledgements from 108 and 51 ms to 495 and 439 ms, and a fifth more events were dropped or rewritten. Every Go app would pay that, also for events on other keys, which wait for the widened ones. It also misses an event that fails by its own `Seq`. |
| The leader bounds the difference between the predicted and the real `Seq`, and the device probes every value within it | Not built. It is exact, but the bound must exceed the store's events per round trip, which means hundreds of runs for each event. An old base would always need a replay. |
| Put `Seq` on a protected memory page, to notice the read | Not built. An app may keep the event or read it in another goroutine, where the fault ends the process. |

## Tests

`TestDecisionsSeeEveryFieldAsTheLogHasIt` in `internal/core/sequencer` runs real devices against a sequencer, with a reducer that hashes every field. It failed at its first seed without the fix, and held for 120,000 seeds with it. Both SDKs run `spec/scenarios/predicted_seq*.txt`, and the differential test has the type `number`. The original script: 0 of 88 stale in Go and 0 of 89 in TypeScript; the control holds.

## Cost

`lineal-harness run workloads/depot.json --duration 15s --warmup 3s --preload-events 10000 --conflict-scope SCOPE`, twice each in alternation, on 32 shared and busy cores. For the last rows, the harness's reducer was patched to write `Seq` for each event in a replay. Every run confirmed 1,988 to 1,992 events/s, starved no writer and passed the checker.

| Code | Scope | Commit to outcome, p50 ms | p99 ms | Generator cores |
|---|---|---|---|---|
| 0.2.0 | store | 506, 474 | 2,992, 2,992 | 1.97, 2.24 |
| Fixed | store | 548, 450 | 3,312, 2,704 | 3.04, 2.28 |
| Fixed, stores `Seq` | store | 516, 596 | 2,864, 2,832 | 3.44, 2.78 |
| 0.2.0 | keys | 72, 71 | 684, 708 | 1.72, 1.86 |
| Fixed | keys | 79, 71 | 724, 692 | 1.48, 1.64 |
| Fixed, stores `Seq` | keys | 274, 72 | 1,576, 676 | 1.88, 1.75 |

Go runs the reducer up to eight times instead of once for each replay of an event with keys; the table predates five of them (K139, K152). A widened event waits for the end of a catch-up. A reducer with side effects can no longer take a nonzero `seq` as proof of a confirmation; the harness and one helper of the SDK's tests did.
