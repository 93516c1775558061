# `seq` behind a method

## Problem

A replay that decides an outcome must know whether the reducer has used a predicted sequence number. Go cannot observe the read of a field, so both SDKs ran the reducer with trial values and timed it to avoid endless loops. No finite set of values is exact ([K78](k078-replay-without-seq.md)), and no timing bounds every reducer ([K208](k208-quadratic-reducer-blocks-device.md)).

## Decision

`transaction.GetSeq()` records its call. A version is widened to the whole store if the reducer called it for that event, or for an unconfirmed event that it depends on. The second rule stays, because the other event's author may be an HTTP client, or have another reducer. The reducer runs once for each replay instead of up to 60 times.

| Question | Options | Choice |
|---|---|---|
| Which Go type loses `Seq`? | A new parameter type for reducers breaks every app. Taking `Seq` out of `Event` breaks only code that reads it there, or that stores an outcome's or a message's event as an `Event`. | `Event` has no `Seq`, and `LogEvent` has. Of the five Go examples, only `undo` needed a change. The SDK's own tests needed many. |
| What does `event.seq` do in JavaScript? | `undefined` corrupts views silently. A getter that acts like `getSeq()` is exact, but a spread or a log statement would then silently cost the conflict keys. | It throws. The property is enumerable, so a copy of the event throws too, instead of lacking `seq`. |
| What does that error do to the event? | As an ordinary failure of the reducer, it would refuse the pending events of a device whose app was upgraded unchanged, and `skipEvent` could pass every confirmed event. | `SeqReadError` keeps a pending event unsent, and stops sync before a confirmed one. |

## Cost

An event type whose reducer calls `GetSeq` loses its conflict keys even if nothing depends on it; before, it kept them unless the number decided a failure. TypeScript builds a separate object for the reducer's event: applying events of 300 bytes took 3.20, 3.53 and 3.93 µs each, against 3.16, 3.15 and 3.65 µs before, in alternation on a busy machine.

## Tests

`TestReducerRunsOnceForEachReplayAndGetSeqWidens`, the `predicted_seq*` scenarios, the last three tests of `view.test.ts`, and `TestDecisionsSeeEveryFieldAsTheLogHasIt`, whose reducer now reads the number of half of the events.
