# K205: closing the tab of LiveStore's leader loses the later commits of another tab

Status: fixed

Found by an independent tester of K180's fix. In Chromium with `makePersistedAdapter`, the leader's tab closed while another tab was committing. With `guardAdapter`, 7 of 8 runs lost commits. In five of them the other tab kept accepting commits that no leader stored, without an error. In two it stopped with `UNIQUE constraint failed`. Without `guardAdapter`, 2 of 2 runs failed, and with the provider of 0.2.0, 3 of 4.

## Cause
The faults are in LiveStore 0.4.0.

1. The shared worker forwards a request to the closed leader, which never answers. Before it installs the next leader, it closes its old worker pool, which waits for that request. Only streams are cancelled, and nobody cancels a request of the closed tab.
2. A new leader has none of the old leader's cached updates. A session that missed one has a wrong view, or commits an event twice.
3. Closing the tab kills the leader, which can leave its databases inconsistent, or behind a session: [K218](k218-livestore-killed-leader-loses-commits.md).

## Fix
It needs `guardAdapter`, as K180 does.

- A tab pushes over a `BroadcastChannel` directly to the leader's worker, and reads `networkStatus` from a stream.
- Each pull starts with the leader's log after the last seq that the session knows as confirmed. `SessionLog` compares it with what the session has applied and pushed. It confirms the stored pushes, and then derives one advance or rebase.
- The handshake travels in LiveStore's pull, so the app's workers need no change.

[K242](k242-livestore-starting-tab-blocks-leader.md) covers the requests that still pass through the shared worker.

## Failed attempt
`guardAdapter` cancelled a push after 2 s and sent it again. That held in 4 of 4 runs in which the closed tab had been idle, and in 0 of 2 in which it had been committing. The change was not kept. By the source, a session that has missed the confirmation of its own event would rebase that event and commit it twice, where it now stops.

## Test
`sdk/livestore/test/tabs.test.ts` closes an idle leader's tab, and two leaders' tabs in turn while they and another device commit. Both cases fail without the fix. With the channel alone, a tab that polled `networkStatus` still blocked the next leader. "a guarded session that missed the confirmation and the rebase of its commit applies it once" in `session-guard.test.ts` fails if `SessionLog` ignores stored pushes. It keeps one leader, so it also passes without the fix.

The script that showed the bug now has 100 of 100 events in each of its 4 rounds, with and without `--control`.

## Cost
Each pull of a guarded session transfers the unconfirmed events once, and the session keeps them in memory. If the next leader's tab runs an older provider, pushes wait 10 s and then use the shared worker.
