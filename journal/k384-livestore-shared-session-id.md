# K384: two LiveStore sessions with one sessionId lose equal commits

Status: partly fixed

Found by an independent tester of [K374](k374-livestore-aborted-open-keeps-lock.md)'s fix. A tab with `guardAdapter` commits 10 equal events, aborts its store's `signal`, opens the store again and commits 3 more.

The log had 10 events, with none pending, in Chromium and in Firefox. Rounds with different events held. A tab from `window.open` lost a commit that equalled a concurrent one of its opener.

## Cause
A session takes a leader's event for the confirmation of its commit if the number, the content and the `sessionId` are equal. The web adapter keeps that ID in `sessionStorage`, which both stores of a tab share and a duplicated tab copies.

## Fix
Each guarded session holds a Web Lock for its ID. If another has that lock, it takes the first free ID with a suffix. An opening also waits until a closing store of its tab has stored its commits, so it keeps the ID and starts with those commits.

A nonce, as in [K290](k290-livestore-equal-commit-is-lost.md), was rejected. LiveStore's own push drops the metadata, and a confirmation overwrites it.

The ID is known only after the adapter has its snapshot. The loss remains if the other tab commits and closes between that snapshot and the lock. An untried fix is to hold the first push until the first status of the pull, and to take no event before that status for a confirmation.

## Test
"a duplicated tab stores a commit that equals the original tab's" and "a store that reopens during its shutdown keeps equal commits and its sessionId" in `sdk/livestore/test/tabs.test.ts` fail without the fix. They run Chromium and a node. `repro/sdk/livestore-shared-session-id` shows the remaining loss, and is expected to fail.

## Cost
Open tabs with one `sessionId` no longer share session-scoped client documents.
