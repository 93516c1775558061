# Rights by event type

**Problem.** Any writer could push any type. A right by type needs a final outcome for a forbidden event, or one such event blocks its device for good.

## Where to refuse

| Option | Result |
|---|---|
| The gateway answers `forbidden` and the device discards the event | Not final: an earlier attempt or a clone with another token may commit it. Released SDKs retry for ever. |
| The leader gets the token's types | Every push carries the list, and a released leader ignores it and commits the event. |
| **The gateway replaces the version with a tombstone** | Chosen. The payload never leaves the gateway. The leader deduplicates and orders the tombstone like any other, and released SDKs understand `Dropped`. |

The tombstone keeps its scope and waits for the replay like a drop, so a forbidden replacement from an outdated replay is not final. When it commits, the leader ends the chain. Continuing for later events with independent scopes would save a round trip, but their reducer may need the refused event, and would then fail on every device. The cost is one round trip and one repeated upload of the chain for each refusal.

A released leader discards unknown fields and would continue the chain. Bit 62 of the index makes it answer `chain_broken`.

## The claim

`{"right": "write", "event_types": […]}` reads best, but a released node ignores the list and permits everything. `{"right": "read", "write_types": […]}` fails closed there, and also with a misspelled name.

## Storing the refusal

A device that misses `Dropped` must hear "refused" on its retry, even with a better token. A new field in the Raft command would stop released followers, so the refusal is a second tombstone under a reserved client ID. It does not record the type, so that retry gets a general reason.

An HTTP push gets refusals only for its forbidden events. Nothing of it commits, and the caller can send the others again under their IDs.

## What failed

Ending the chain inside the loop over the queue would change the queue under that loop; the restart is deferred. The generated TypeScript types require every field, so the new protocol fields broke the SDK's build until it set them.
