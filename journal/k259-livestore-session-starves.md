# K259: a LiveStore session with queued commits starves beside other writers

Status: fixed

Found by an independent tester of K212's fix. An app with `makeWorkerAdapter` and `guardAdapter` committed 120 notes while an HTTP writer added 30 events/s. After 15 s the leader had stored none, against G8. Without the writer it took 0.5 s. The provider before [K212](k212-livestore-shutdown-discards-commits.md)'s fix starved too; since that fix, a shutdown also never ended.

## Cause
The leader admits a push only at its head. The session rebases its whole queue for each update. Once a rebase takes longer than the interval between updates, every push is stale.

## Fix
A push that is behind the head gives its session a turn: the leader applies no page and no other session's push until that session has pushed at the head. Each further stale push renews the turn. Their number is finite, because no new update arises. A turn without a push ends after 1 s, which doubles up to 16 s for a session whose rebase takes longer.

The 120 notes are now stored in under 2 s, 300 in 3 s, and 1,000 in 28 s.

## Test
"a session whose rebase is slower than another writer stores its commits" in `sdk/livestore/test/session-guard.test.ts` fails without the fix.

## Cost
The device's pull and its other tabs wait while a session catches up. A tab that closes during its turn delays them for the timeout. A turn on the server can expire meanwhile. The time to store a queue still grows faster than its length, because each batch of 100 needs its own turn.
