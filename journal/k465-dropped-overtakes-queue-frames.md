# K465: a device replays on its own dropped events

Status: fixed

**Found** by `lineal-harness simulate --seed 4193`, which violates P6 for `client1/p4.11`.

**Cause.** A session that stops being live gets no more frames, but `session.send` still writes its direct messages. The device keeps its copy of the queue until the first block arrives. In the trace:

1. At 0.669 s the device receives offer 5, at revision 20. Its queue holds the first versions of `p4.9` and `p4.10`.
2. Revisions 21 and 22 replace both with tombstones. The device does not receive that frame.
3. At 0.678 s it receives `Dropped` for both. `findPending` no longer finds them, so `replayChain` applies their queue entries as another author's events.
4. It answers offer 5 at revision 20. The sequencer accepts the answer, because a chain's own replacements are assumed to be known to its author, and commits `p4.11`.

The device must handle `Dropped` after the offer and before its answer, and the block after that answer.

**Extent**, from reading the code; not reproduced outside the simulator. The gateway and the Go SDK use the same `delivery.Feed` and `syncstate.Machine` as the simulator. Release 0.3.0 (02d9d12f) has the same `fanOut` behavior for a congested session and the same handling of `Dropped`, so partial flushes did not introduce the ordering. The TypeScript machine has the same logic. A paused session (a contact interval with batches) is exposed for longer: it holds a queue and gets no frames until its next batch.

**Fix.** The feed records that a device may hold a queue (`session.hasQueue`). Before it sends any sequencer's message to such a session that is not live, it sends an empty block in the same envelope. Every SDK since 0.3.0 discards its queue on a block and skips one that ends at or before its cursor, so the released SDKs are protected and neither machine changes. A reset always follows: a lagging session has a catch-up, and each such message now ends a pause, as an offer did. The empty block may arrive between the catch-up's blocks, where it has no effect.

| Option | Why not |
|---|---|
| The device discards its queue when `Dropped` names a live entry, or skips the entries of dropped IDs | Two SDKs change, the released ones stay exposed, and it covers only `Dropped` |
| The feed withholds messages until a block or a reset | The catch-up sends blocks without the feed, so the feed would have to infer that; a log offer would wait for admission |
| The empty block whenever a session stops being live | Every short congestion and every batch would take the device out of step, also one with nothing in flight |

The `Restart` that announces a new subscription needs no block: it resolves no event, and each later offer names the revision that it needs.

**Tests.** The test device of `delivery` fails on an offer or a `Dropped` beside an outdated queue. Without the fix, four tests fail, among them `TestRandomSchedulesConverge`. `spec/scenarios/outdated_queue.txt` runs the device's side in both SDKs. There is no planted bug: the simulator needed 4,193 seeds, and that test has 3,000.
