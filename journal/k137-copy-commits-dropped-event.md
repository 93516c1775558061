# K137: a copy of a file with another client ID commits an event that was dropped

Status: open

An independent tester of the fixes found it. It is the case of [K51](k051-copy-with-new-client-id.md) for drops, and 0.2.0 has it too. A closed file with a random client ID is copied, and one of the two gets a `clientId`. One drops a pending event. If the conflict has ended when the other syncs, that one commits it (G10).

**Cause.** A tombstone is stored under one client ID and is not in the log, where the device looks for a copy's events.

**Possible fix.** Before it pushes any inherited event, the device would ask for the tombstones of the prefix's other authors. No endpoint lists tombstones, and every restarted device with a random ID would wait for that request.

**Test.** `repro/sdk/copy-commits-dropped-event`.
