# K318: a LiveStore store continues after a failed repair of its state

Status: fixed

Found by an independent tester of K293's fix. A store that was opened again on a full disk skipped the repair of its state, and its view lacked confirmed events permanently.

## Cause
`recoverDatabases` reported the error and continued. A later transaction then made the state look current.

## Fix
A failed repair is a failure of the leader, which then stores nothing. It precedes every session, so the leader repeats the shutdown when a session attaches or pulls.

## Test
"a failed repair shuts the store down" in `sdk/livestore/test/recovery.test.ts`.

## Cost
A store that needs a repair cannot be read until the repair succeeds. With a worker, the opening can reject without the cause, which `onError` gets.
