# K290: a new LiveStore log takes an earlier equal event for its own commit

Status: open

Found by an independent tester of the clients. A program like the one in `docs/livestore.md`, with in-memory storage and a fixed `clientId`, commits one event and runs three times. The event has no ID or time in its args. The control varies the text.

The log has 1 event, and no run reports an error, in 2 of 2 runs and with 0.2.0. The control held in 2 of 2.

## Cause
The Node adapter's default `sessionId` is `static`. Each run commits before its first page, so its event has number 1, as the first run's has in the log. LiveStore compares the number, name, args, `clientId` and `sessionId`, and takes the old event for the confirmation of the new one. The event ID `livestore/1` does not distinguish them either.

## Test
[`livestore-equal-commit-is-lost`](../repro/sdk/livestore-equal-commit-is-lost/README.md) is expected to fail.
