# K278: a LiveStore tab commits a batch twice after the leader's tab shuts down

Status: fixed

Found by the author of [K264](k264-livestore-starting-tab-misses-rebase.md)'s fix, in 1 of 6 loads. Three Chromium tabs with `guardAdapter` and `disableFastPath` each committed about 10 notes/s beside another device, with a client-only event before 20% of them. The leader's tab shut its store down. The server's log has five notes of the third tab at seqs 85 to 89 and again at 161 to 165, against B4.

## Cause
`SessionLog` kept pushed events across a rebase, and relied on the new head and the next push to cover their numbers. A client-only event lies between the two: a session pushes e2 and e2.1, rebases onto another writer's e2, and pushes e3 and e3.1. The outdated e2.1 stayed first in the list. If the pull ended before the confirmation, `#findStoredPushes` did not recognize the batch in the next leader's log, and the session pushed it again.

The server's log has no client-only events, so the first run is consistent with this cause but does not prove it.

## Fix
`recordUpdate` discards the pushed events when an update makes the session rebase. That alone is not enough: it ran one task before the session applied the update, and a commit between the two was recorded with outdated numbers. It now runs in the task that applies the update.

## Test
"a guarded session that pushes before (after) the arrival of a rebase and misses the confirmation stores its batch once" in `sdk/livestore/test/session-guard.test.ts`. Both cases store a note twice without the fix, and the second with only its first half.

## Cost
One comparison of content for each own event that the leader confirms.
