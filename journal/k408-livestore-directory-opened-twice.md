# K408: two Node.js processes on one LiveStore directory break the device

Status: open

Found by an independent tester of [K382](k382-livestore-ignores-early-abort.md)'s fix. While an offline app has a pending note, a second process opens its directory, commits a note and shuts down. The first then rebases onto a remote event.

At the next start, a commit stayed pending for 60 s and the store did not shut down, in 2 of 2 runs. A third run read the log, which also lacked the second note. The control, without an overlap, held in 2 of 2. If both processes commit at one number, one store shuts down instead.

## Cause
LiveStore's Node adapter and its SQLite VFS take no lock. By reading, the first leader rebases only the pending events in its memory, so the other's event keeps a number that is now taken.

## Fix
None yet. The leader needs a lock on its directory before it opens its files, which precedes the call of the provider.

## Test
`repro/sdk/livestore-directory-opened-twice` is expected to fail.
