# K22: HTTP writers that keep using a delayed node wait over 30 s on a contended store

Status: open

**Found** by the black-box audit; [its journal](promise-audit.md#http-writers-on-a-delayed-node) has the trace.

**Cause.** Turns are exclusive. Over a round trip of 0.9 s to the node and from there to the leader, one takes about 3.6 s, and each writer waits for all others.

**What changed.** Such writers no longer hold the store against everybody else ([K106](k106-slow-turn-holder-blocks-store.md)). The price is their own wait: five of them now share 44% of the time, and each waits about 40 s instead of 18 s in the sequencer's model. One store cannot both give them 30 s and keep them under half of its time, and the healthy writers were put first.

**Rerun.** In the audit's script `delay:0-rc`, on a loaded machine, the HTTP probe timed out in 1 of 4 rounds. No device's probe took more than 1.4 s. [The probe's earlier changes](loosened-tests-queue.md) were reviewed.

**On real processes.** An independent tester ran five writers with turns of 3.6 s for 100 s on one node, beside a writer of plain pushes. Each row is one run.

| Version | Longest wait for a commit: known writers | New writers | Accepted plain pushes, beside known writers |
|---|---|---|---|
| 0.2.0 | 26.6 s | 26.6 s | 18 of 1,887 |
| With the fix of K106 | 44.0 s | 85.0 s | 991 of 1,871 |
| With shorter pauses, not kept | 41.7 s | 84.5 s | 759 of 1,871 |

**Failed attempt.** The pause of all slow clients shrank, down to half a turn, where one round would exceed 28 s. That does not help the first commit: each writer first misses a turn of 1 s, so the five need 23 s of any 30 s. New writers share a quarter of the time, because they could be one client. Any rule that meets 30 s gives one faulty client with five IDs three quarters of the store, so G13 was kept.

**Not tried.** A degraded node could refuse pushes that need a turn, which would move the writers that know other nodes. It would stop those that know only this one.

**Test.** `TestKnownBugWritersOnADelayedNodeWaitOver30Seconds` is expected to fail.
