# K293: a LiveStore leader whose COMMIT fails stalls without an error

Status: fixed

Found by a developer who followed a lead from reading the source. An app committed a note that exceeded its file size limit, lifted the limit and committed again. Both commits stayed pending, `onError` got nothing, and the store kept accepting commits. The control without the limit held.

## Cause
LiveStore 0.4.0 publishes a batch in the leader's memory before it stores it. If a statement or the COMMIT then fails, the loop that applies commits ends, and by default LiveStore ignores that. After a failed page, the provider reported the error, but passed the page on to the sessions, which were then ahead of the leader.

LiveStore also keeps accepting commits after its adapter has shut the session down.

## Fix
After any failed transaction, the leader calls `onError`, passes no further event on, and shuts its sessions down. A store whose session has ended with a failure throws on every call. The next start continues from the stored events.

Repeating the transaction was rejected: the leader's memory cannot be rolled back from outside.

## Test
The four cases of "a failed … shuts the store down" in `sdk/livestore/test/recovery.test.ts` fail without the fix. The script now gets `disk I/O error` in `onError`, and its second commit throws.

## Cost
After a transient disk error, the app must open the store again. Commits that the leader had not stored are lost, now with an error.
