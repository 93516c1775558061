# K207: after an export and an import, a copy of a file commits an event again

Status: open

An independent tester of the fixes found it. It is a remaining case of [K51](k051-copy-with-new-client-id.md), and 0.2.0 has it too. A closed file with a random client ID is copied. The copy syncs under a `clientId`, and its rebase gives a pending event other conflict keys. The store is then exported and imported, and the original commits the event again (C15). Without the export, the log has it once.

**Cause.** An export lacks the aliases of [K137](k137-copy-commits-dropped-event.md), so only the checks on the device apply. They rely on a conflict with the copy's version, which has none of the original keys.

| Possible fix, not built | Cost |
|---|---|
| An inherited event with keys waits for `GET authors/{prefix}` or the head, like one with an empty list | Every device with a random ID that restarts with pending events waits for that request, and on a node of 0.2.0 for its whole catch-up (G9). |
| The export includes the aliases | A new line format. |

**Test.** `repro/sdk/imported-copy-applies-twice`.
