# K290: a new LiveStore log takes an earlier equal event for its own commit

Status: fixed

Found by an independent tester of the clients. A program like the one in `docs/livestore.md`, with in-memory storage and a fixed `clientId`, commits one event and runs three times. The event has no ID or time in its args. The control varies the text.

The log has 1 event, and no run reports an error, in 2 of 2 runs and with 0.2.0. The control held in 2 of 2.

## Cause
The Node adapter's default `sessionId` is `static`. Each run commits before its first page, so its event has number 1, as the first run's has in the log. LiveStore compares the number, name, args, `clientId` and `sessionId`, and takes the old event for the confirmation of the new one. The event ID `livestore/1` does not distinguish them either.

## Fix
The leader gives each commit a random nonce, which it stores in the event's sync metadata and pushes in `data`. A pulled event confirms a pending one only if the nonces are equal. `confirmations.ts` makes that decision, and replaces the operands of LiveStore's merge with placeholders that give the same result.

A session can make the same mistake before its commit reaches the leader. The leader therefore flags each pulled event of its `clientId` that confirms nothing, and a session never takes such an event for its own.

One ID for each local log was rejected, because a restored copy of the log would share it. A pending event that 0.2.0 stored has no nonce, and is still compared by content.

## Test
In `sdk/livestore/test/store.test.ts`: "each new local log adds its equal commit", "a restored local log confirms its pushed event, and adds a later equal commit" and "a session takes no pulled event for its equal commit".

## Cost
Each event's `data` grows by up to 24 bytes. The provider wraps `SyncState.MergeContext.make`.
