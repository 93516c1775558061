# K29: a reducer that needs its author's earlier lazy events delays a replay

Status: fixed (by a test; the product is unchanged)

[The journal of lazy publication](burst-window.md) noted that such a reducer fails in another device's replay, and that no test had one, so that G8 was unproven.

`TestReducerMayNeedItsAuthorsEarlierEvents` in `internal/core/sequencer` runs real devices against a sequencer, with a reducer that fails on an event without its author's previous one. It requires that every event is confirmed after a complete replay. In 20,000 seeds the reducer failed 84,390 times, and every seed held, so no broken promise could be reproduced.

The wait stays, because an answer without the failed event would be a blind write. If that event's author waits for the device in turn, the offer's timeout of at most 8 s evicts the device, which enters again behind it. Two ways to shorten that were rejected without a measurement. Publishing a chain's earlier lazy events with each later one undoes lazy publication for bursts. Restarting the chain at once costs its position to every app whose reducer fails on an outdated version. Keys that cover what the reducer reads, as the guarantees demand, avoid the wait.
