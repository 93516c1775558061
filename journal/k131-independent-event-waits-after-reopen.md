# K131: after a restart, an event without conflicts waited for the whole catch-up

Status: fixed

Found by an independent tester of clients and connectors, minutes after the first fix of [K51](k051-copy-with-new-client-id.md) caused it. No release had it. A device with the default, random client ID reopened 8 MB behind the head, and its event with `conflictKeys: []` was not in the log after 10 s (G9).

## Cause
That fix made such an event wait for the head, in case a copy of the file had pushed it. It traded a rare fault for a delay in ordinary use.

## Fix
Beside each connection, the device asks which clients have used the event's ID prefix. If no other has, the event goes out at once. The index is keyed by client and then prefix, so the node skips from client to client (`storage.ListAuthors`). If the request fails, as on a node of 0.2.0, the event waits for the head.

Waiting only on the file that has replaced its ID was rejected: the other file is the one that cannot know.

## Test
`TestReopenedDevicePushesEventsWithoutConflictsDuringCatchUp` in `client`, and "pushes an event without conflicts during catch-up after a restart" in `sdk/client/test/snapshots.test.ts`, fail without the fix. The tester's script now holds, with and without its trigger.

## Cost
The event waits for one HTTP request, which runs beside the handshake.
