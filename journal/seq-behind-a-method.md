# `seq` behind a method

## Problem

A replay that decides an outcome must know whether the reducer has used a predicted sequence number. Go cannot observe the read of a field, so both SDKs ran the reducer with trial values and timed it to avoid endless loops. No finite set of values is exact ([K78](k078-replay-without-seq.md)), and no timing bounds every reducer ([K208](k208-quadratic-reducer-blocks-device.md)).

## Decision

`transaction.GetSeq()` records its call. A version is widened to the whole store if the reducer called it for that event, or for an unconfirmed event that it depends on. The second rule stays, because the other event's author may be an HTTP client, or have another reducer. The reducer runs once for each replay instead of up to 60 times.

| Question | Options | Choice |
|---|---|---|
| Which Go type loses `Seq`? | A new parameter type for reducers breaks every app. Taking `Seq` out of `Event` breaks only code that reads it there, or that stores an outcome's or a message's event as an `Event`. | `Event` has no `Seq`, and `LogEvent` has. Of the five Go examples, only `undo` needed a change. The SDK's own tests needed many. |
| What does `event.seq` do in JavaScript? | `undefined` corrupts views silently. A getter that throws makes the cost visible. One that acts like `getSeq()` is exact too, but a spread or a log statement of the whole event then costs its conflict keys. | It acts like `getSeq()`. |

The throwing getter was built first. An independent test withdrew it: the manual of 0.3.0 invited reducers to store `event.seq`, and after an upgrade such an app, or one with `{...event}` or `JSON.stringify(event)` in its reducer, stopped syncing. The types caught only the first of these. Users gained no exactness for that, and the SDK needed an error class and a kind of version that is never pushed.

## Cost

An event type whose reducer calls `GetSeq` loses its conflict keys even if nothing depends on it; before, it kept them unless the number decided a failure.

## Tests

`TestReducerRunsOnceForEachReplayAndGetSeqWidens`, the `predicted_seq*` scenarios, the tests of `seq` in `view.test.ts`, and `TestDecisionsSeeEveryFieldAsTheLogHasIt`, whose reducer now reads the number of half of the events.
