# K178: large replays waited in the push window, and a contended store nearly stopped

Status: fixed

**Found** by an independent tester of the memory account. It is a regression of the fix of [K35](k035-imports-bypass-push-window.md), and was never released. Sixty devices returned to three nodes, each with three whole-store events of 300 kB that its rebase function numbered. Of the 180 events, 50 and 75 were pending after 60 s. Version 0.2.0 confirmed all in 8 s, and without replacements they took 5.5 s.

**Cause.** Every large `Replay` acquired the window, which is released by as many bytes of the store's updates. A replay of events outside the queue causes no update, so each held the node's window for 250 ms. The leader measures a link by its answers to offers. By reading, it took the wait for slow links, kept those devices outside the queue and probed them again.

**Fix.** A replay passes the window only with the bytes by which it exceeds what its chain has already been charged. A small push with a large replacement is still paced, but only once.

**Tests.** `TestReplayThatAddsNoBytesPassesFullWindow` failed without the fix. `TestReplayIsChargedOnceForItsGrowth` checks the amounts.

**Rerun.** The script held in 8.8 s. Forty devices with two events of 1 MB took 10.6 s on one node, against 10.2 s with version 0.2.0. Before the fix, 53 of their 80 events were pending after 60 s.

**Cost.** Repeated replays of the same size are not paced, as in version 0.2.0. The limits on a device's offers bound them.
