# K205: closing the tab of LiveStore's leader loses the later commits of another tab

Status: open

Found by an independent tester of K180's fix. In Chromium with `makePersistedAdapter`, the leader's tab closed while another tab was committing. With `guardAdapter`, 7 of 8 runs lost commits. In five of them the other tab kept accepting commits that no leader stored, without an error. In two it stopped with `UNIQUE constraint failed`. Without `guardAdapter`, 2 of 2 runs failed, and with the provider of 0.2.0, 3 of 4.

## Cause
The source of LiveStore 0.4.0 suggests this cause of the silent case. The shared worker forwards a push to the closed leader, which never answers. Before it installs the next leader, it closes its old worker pool, which waits for that request. All later requests then wait too.

The cause of the `UNIQUE constraint failed` is not established. A new leader has none of the old leader's cached updates, so it cannot repair a session whose head differs from its own.

## Failed attempt
`guardAdapter` cancelled a push after 2 s and sent it again. That held in 4 of 4 runs in which the closed tab had been idle, and in 0 of 2 in which it had been committing. The change was not kept. By the source, a session that has missed the confirmation of its own event would rebase that event and commit it twice, where it now stops.

## Test
`repro/sdk/livestore-leader-tab-closes` is the expected failure.
