# K207: after an export and an import, a copy of a file commits an event again

Status: fixed

An independent tester of the fixes found it. It is a remaining case of [K51](k051-copy-with-new-client-id.md), and 0.2.0 has it too. A closed file with a random client ID is copied. The copy syncs under a `clientId`, and its rebase gives a pending event other conflict keys. The store is then exported and imported, and the original commits the event again (C15). Without the export, the log has it once.

**Cause.** An export lacks the aliases of [K137](k137-copy-commits-dropped-event.md), so only the checks on the device apply. They rely on a conflict with the copy's version, which has none of the original keys.

**Fix.** An inherited event with keys waits like one with an empty list: until `GET authors/{prefix}` names no other client, or else for the head. Aliases in the export were rejected: they need a new line format, and would not help on a node of 0.2.0 or with an existing export. A recovery omits the request, because its events wait for the head anyway.

**Tests.** Both SDKs run `spec/scenarios/copied_storage_with_keys.txt`, which failed without the fix. The tests of [K131](k131-independent-event-waits-after-reopen.md) now cover keys too. The tester's script holds, with and without its trigger.

**Cost.** After a restart, the pending events with keys of a device with a random client ID wait for one HTTP request for each 128 earlier opens that have left some ([K283](k283-one-authors-request-for-each-open.md)). It runs beside the handshake. A node of 0.2.0 lacks that path, so there they wait for the catch-up.
