# K384: two LiveStore sessions with one sessionId lose equal commits

Status: fixed

Found by an independent tester of [K374](k374-livestore-aborted-open-keeps-lock.md)'s fix. A tab with `guardAdapter` commits 10 equal events, aborts its store's `signal`, opens the store again and commits 3 more.

The log had 10 events, with none pending, in Chromium and in Firefox. Rounds with different events held. A tab from `window.open` lost a commit that equalled a concurrent one of its opener.

## Cause
A session takes a leader's event for the confirmation of its commit if the number, the content and the `sessionId` are equal. The web adapter keeps that ID in `sessionStorage`, which both stores of a tab share and a duplicated tab copies.

## Fix
Each guarded session holds a Web Lock for its ID. If another has that lock, it appends a random suffix. An opening also waits until a closing store of its tab has stored its commits, so it keeps the ID and starts with those commits.

That first fix left a loss. The ID is known only after the adapter has its snapshot, and the other tab can commit and close between that snapshot and the lock. Two rules now decide a confirmation, whatever the ID:

- No event that arrives before the session has sent a push confirms a commit. The first push waits for the leader's channel, which follows all earlier events. With a leader of another provider or release it does not wait.
- The leader starts the [nonce](k290-livestore-equal-commit-is-lost.md) of each event from a channel with a random prefix of that opening. An event with another nonce confirms nothing. That covers a closed tab's push that still waits at the leader.

A nonce alone is not enough, because LiveStore's own push drops the metadata. After a change of the leader, a session also finds its stored events by its ID, so the lock stays.

The second fix left a loss too: the server's confirmation overwrote the stored nonce. If the leader then ended before it delivered that event, the next leader's copy confirmed an equal commit. A confirmation now keeps the nonce.

## Test
"a duplicated tab stores a commit that equals the original tab's", "a store that reopens during its shutdown keeps equal commits and its sessionId", "a tab stores a commit that equals that of a tab with its sessionId, which closed during its start", "the next leader confirms no commit with an equal event that the server has confirmed" and "a push confirms no equal commit of another tab with its sessionId" in `sdk/livestore/test/tabs.test.ts` each failed before their fix. They run Chromium and a node. The script (`repro/sdk/livestore-shared-session-id` in commit 12df9202) and its control hold.

## Cost
Open tabs with one `sessionId` no longer share session-scoped client documents. The nonce of a tab's event has up to 8 more bytes, and stays in the local log.
