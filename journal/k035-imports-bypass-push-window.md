# K35: imports and replays bypassed the window for large pushes

Status: fixed

**Found** by reading; see [isolation](isolation.md). Reproduced with three nodes and 30 imports of 1 MB blocks: of a probe's small pushes to other stores, two ended in 7 s, the slower after 5.2 s, against a p50 of 4 ms alone. Some imports failed with `unavailable`.

**Cause.** Only a `Push` and an HTTP push acquired the window. Each import had up to eight blocks in replication.

**Fix.** Each block of an import or a restore acquires the window, for its size or a quarter of its records' size, whichever is more. It waits for up to 20 s, and releases the window as soon as it has a result. A large `Replay` acquires it too, since [K178](k178-large-replays-wait-in-window.md) only for the bytes that it adds. Replays share the separate flow of pushes with a turn, because the store's other pushes wait for them.

**Tests.** `TestImportedBlocksPassTheWindowOfLargePushes` and `TestLargeReplayWaitsForWindow`.

**Rerun.** One run on a busy machine: the probe had a p50 of 4.6 ms and a maximum of 53 ms. The imports wrote 416 MB in 9 s without a refusal, against 449 MB in 15 s before. Replays were not measured under load.

**Cost.** None was measurable for one import: 253 MB in 9 s, against 209 MB with version 0.2.0, one run each. While 8 MiB wait on a node, imports and restores get the window's pauses. A large replay can miss its offer's timeout while other stores fill the window.
