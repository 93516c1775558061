# K126: a LiveStore event without args applied twice after a restart

Status: fixed

Found by an independent tester of clients and connectors. An event with `Schema.Void` was committed, but its acknowledgement was lost. After a clean restart, the log had it twice.

## Cause
LiveStore 0.4.0 stores absent or null args as `{}`. The reloaded pending event then differed from its committed version, so LiveStore renumbered it and pushed it again.

## Fix
If the pending event with the same number and name has the args `{}`, the provider delivers the device's own argless event with `{}` too (`matchPendingArgs`). Always doing so was rejected: before a restart, the pending args are still absent and would no longer match.

## Test
"an event without args whose acknowledgement is lost applies once after a restart" in `sdk/livestore/test/store.test.ts` failed without the fix. The tester's script now holds, with and without its trigger.

## Cost
None.
