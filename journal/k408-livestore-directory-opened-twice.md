# K408: two Node.js processes on one LiveStore directory break the device

Status: fixed

Found by an independent tester of [K382](k382-livestore-ignores-early-abort.md)'s fix. While an offline app has a pending note, a second process opens its directory, commits a note and shuts down. The first then rebases onto a remote event.

At the next start, a commit stayed pending for 60 s and the store did not shut down, in 2 of 2 runs. A third run read the log, which also lacked the second note. The control, without an overlap, held in 2 of 2. If both processes commit at one number, one store shuts down instead.

## Cause
LiveStore's Node adapter and its SQLite VFS take no lock. By reading, the first leader rebases only the pending events in its memory, so the other's event keeps a number that is now taken.

## Fix
The leader takes the TypeScript SDK's file lock on `lineal-lock` in its directory. The provider is called too late for that: LiveStore has then read and written both databases, and SQLite would have rolled back the owner's open transaction as a hot journal. The only earlier call is `makeDirectory` of Effect's `FileSystem`, so the package wraps that service. A reset checks the lock before it deletes the directory.

The lock ends with the leader's scope. LiveStore leaves that scope open after a failed opening, and skips the remaining finalizers of a shutdown after 1 s. The package now completes the close in both cases, and an opening in the same thread waits for it.

A lock file beside the directory was rejected, because a container can mount the directory alone.

## Test
`sdk/livestore/test/directory-lock.test.ts` runs both Node adapters. Its two tests of a second opening fail without the fix. The script (`repro/sdk/livestore-directory-opened-twice` in commit 12df9202) and its control hold. The code for Windows was not run.

## Cost
On Linux, a LiveStore app with `storage.type` `fs` needs the program `flock`. After a leader's worker has failed to start, the adapter's scope takes 5 s to close, and a retry waits for that.
