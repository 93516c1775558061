# K137: a copy of a file with another client ID commits an event that was dropped

Status: fixed

An independent tester of the fixes found it. It is the case of [K51](k051-copy-with-new-client-id.md) for drops, and 0.2.0 has it too. A closed file with a random client ID is copied, and one of the two gets a `clientId`. One drops a pending event. If the conflict has ended when the other syncs, that one commits it (G10).

## Cause
A tombstone is stored under one client ID and is not in the log, where the device looked for a copy's events.

## Fix
The leader decides, because both identities meet in its order (`internal/core/sequencer/copies.go`).

- A device sets `Version.random_client_id` for each event that it has inherited from an earlier open under a random ID.
- An outcome under another client ID commits together with an alias, an annotation under the random ID. A lookup of the alias gives that outcome. So replication, snapshots and backups need no new format.
- An inherited event is a duplicate if it has an outcome under its own ID, the random ID or the alias. Of several unproposed versions, the later supersedes the earlier, as between clones.
- An event that is not inherited never takes an alias's outcome. It must answer an offer instead. That stops the delayed push of a closed device ([K1](k001-late-push-under-former-client-id.md)), and a writer that claims another client's next IDs costs that client only a round trip for each.

| Rejected | Reason |
|---|---|
| The device asks for the tombstones of the prefix's other authors | Every restarted device would wait for that request, and two copies could still race. |
| A lookup across all clients for each inherited event | Two reads for each client of the store on every restart with pending events, and it misses K1. Now only a found alias costs that. |

`GET authors/{prefix}` also listed the client IDs of annotations. It no longer does.

## Limits
The leader, the gateway and both devices need this version. Otherwise the checks on the device apply alone (K51), which is why they stay. An export has no tombstones, and so no aliases ([K207](k207-imported-copy-applies-twice.md)). Release 0.2.0 cannot restore a backup that has an alias.

A writer who predicts the ID of an event that a device with a random ID later inherits can make it count as dropped, as it already could make it count as confirmed.

## Tests
`TestEventThatACopyHasDroppedStaysDropped` in `client` and "an event that a copy has dropped stays dropped" in `sdk/client/test/identity.test.ts` fail without the fix. The scripts `copies` and `copies_not_inherited` of the sequencer cover proposals, lookups in progress, a new leader and the claims of another writer. The tester's script holds, with and without its trigger.

## Cost
14 bytes for each version of an inherited event, and one tombstone for each that commits under another ID. For a client ID of 12 bytes, the leader checks the alias of each pushed event in memory, and keeps a second counter limit for each ID prefix. The first lookup of a prefix reads that limit too; no push needs another round trip.
