# K1: an event could apply twice after `clientId` replaced a random ID

Status: fixed

Found by the developers, when they wrote `device-recovery.md`. A push of the closed store can commit after the reopened store has read the head and pushed the same event under its new ID.

## Cause
The same as [K51](k051-copy-with-new-client-id.md): the server sees two identities. The device noticed the earlier version in the log but kept its chain, and took that version in the queue for an attempt of its own.

## Fix
That of K51 covers events with keys or the whole store: the device waits for a queued version under the former ID, and ends its chain when that commits.

An event with an empty list of keys is in no queue. If the closed store's push arrives after the new store's, the leader finds the alias of [K137](k137-copy-commits-dropped-event.md) and asks for a replay, which a closed store cannot send.

## Test
The scenario `copied_storage.txt`, which both SDKs run, and the sequencer's script `copies_not_inherited`.

## Cost
See K51 and K137.
