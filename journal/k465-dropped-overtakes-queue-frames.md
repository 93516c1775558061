# K465: a device replays on its own dropped events

Status: open

**Found** by `lineal-harness simulate --seed 4193`, which violates P6 for `client1/p4.11`.

**Cause.** A session that stops being live gets no more frames, but `session.send` still writes its direct messages. The device keeps its copy of the queue until the first block arrives. In the trace:

1. At 0.669 s the device receives offer 5, at revision 20. Its queue holds the first versions of `p4.9` and `p4.10`.
2. Revisions 21 and 22 replace both with tombstones. The device does not receive that frame.
3. At 0.678 s it receives `Dropped` for both. `findPending` no longer finds them, so `replayChain` applies their queue entries as another author's events.
4. It answers offer 5 at revision 20. The sequencer accepts the answer, because a chain's own replacements are assumed to be known to its author, and commits `p4.11`.

The device must handle `Dropped` after the offer and before its answer, and the block after that answer.

**Extent**, from reading the code; not reproduced outside the simulator. The gateway and the Go SDK use the same `delivery.Feed` and `syncstate.Machine` as the simulator. Release 0.3.0 (02d9d12f) has the same `fanOut` behavior for a congested session and the same handling of `Dropped`, so partial flushes did not introduce the ordering. The TypeScript machine has not been checked.

**Options**, all untested.

- The device discards its copy of the queue when `Dropped` names an event that has a live entry in it. This needs proof that a reset always follows, since a frame without one is an error.
- `replayChain` and `dependsOnQueue` skip the entries of own events that were dropped. This needs the dropped IDs until the next reset, in both SDKs.
- The feed withholds `Dropped` from a session that has stopped being live until it has sent a block or a reset. This also protects released SDKs, but a paused session needs its own rule.
