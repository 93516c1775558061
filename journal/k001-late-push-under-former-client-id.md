# K1: an event could apply twice after `clientId` replaced a random ID

Status: partly fixed

Found by the developers, when they wrote `device-recovery.md`. A push of the closed store can commit after the reopened store has read the head and pushed the same event under its new ID.

## Cause
The same as [K51](k051-copy-with-new-client-id.md): the server sees two identities. The device noticed the earlier version in the log but kept its chain, and took that version in the queue for an attempt of its own.

## Fix
That of K51 covers events with keys or the whole store: the device waits for a queued version under the former ID, and ends its chain when that commits.

## Still open
An event with an empty list of keys, if the closed store's push is delayed past the new store's. It is K51's open case, and has that test.

## Test
The scenario `copied_storage.txt`, which both SDKs run.

## Cost
See K51.
