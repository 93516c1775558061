# K22: HTTP writers that keep using a delayed node wait over 30 s on a contended store

Status: partly fixed

**Found** by the black-box audit; [its journal](promise-audit.md#http-writers-on-a-delayed-node) has the trace. An independent tester then found that the wait had tripled since 0.2.0.

**Cause.** Turns are exclusive. Over a round trip of 0.9 s to the node and from there to the leader, one takes about 3.6 s, and each writer waits for all others. The fix of [K106](k106-slow-turn-holder-blocks-store.md) multiplied that wait, however long it was: by 2.25 for known writers, and by 4 for new ones.

**Fix.** The pauses that clients share [shrink](../docs/contention.md#slow-turns) as far as the waiting writers need to commit within 25 s. They stay a third of the turns in the long run, of which 8 s may come later. The holder's own pause is unchanged, so each client ID still holds at most a quarter of the time.

**Rerun.** Five new writers with turns of 3.6 s ran for 130 s on one node, beside a writer of plain pushes. The writers slept for that time; no link was delayed. Each row is one run on real processes.

| Version | Longest first commit | Longest later commit | Accepted plain pushes |
|---|---|---|---|
| 0.2.0 | 26.6 s | 19.0 s | 0 of 2,367 |
| With the fix of K106 | 85.0 s | 66.1 s | 1,456 of 2,344 |
| Now | 28.7 s | 25.0 s | 584 of 2,327 |

The scripts of K106 (20% of the time) and [K23](k023-unused-turns-block-writers.md) (28%) held as before, and so did their controls.

**What remains.** In the sequencer's model, six such writers need up to 31 s and twelve 67 s. From seven on, no order can give all a first commit within 30 s, because each takes 4.6 s of exclusive time.

An independent tester found that five writers on each of two keys need up to 43 s, against 29 s with one key: the minimum pause counts the slow turns of the whole store. Five also need 35 s beside 50 fast writers. The same tester found two regressions, [K222](k222-unrelated-clients-shorten-pauses.md) and [K223](k223-short-pauses-delay-fast-writers.md).

**An isolated node has the same effect.** This explains a probe of over 30 s in `audit -faults network -seed 91102`. Three reruns took 15, 23 and 6 s, the first two in the script `cut:r>0`. The audit's four writers choose a node for each request, so after a token they often read from or push to the isolated one. Their turns expire or are slow, and they keep the position of their first request. The probe, which uses only healthy nodes, waited 14 and 21 s for its turn while devices committed 4,000 to 5,000 events. That script alone, on seven otherwise idle cores, in one run each:

| Writers | Probes | Median | Longest |
|---|---|---|---|
| Use every node | 8 | 4.1 s | 20.8 s |
| Avoid the isolated node | 15 | 1.6 s | 2.9 s |

On a busy machine, 14 probes took up to 25 s. No rerun exceeded 30 s.

**Failed attempts.**
- Shortening only the pause of known clients, to half a turn, left the first commit at 84.5 s.
- A store cannot tell a new writer from an abandoned request. When any slow writer's turn served as the estimate for new clients, four abandoning clients beside one slow writer held 68% of the time. Now only a new client's recent push does, and they hold 45%.
- Shortening nothing if the new clients could not all meet the target left twelve of them at 146 s.
- One pause for all IDs of a token took five writers with that token to 84 s ([K211](k211-slow-ids-hold-store-against-fast-turns.md)).

**Not tried.** A degraded node could refuse pushes that need a turn, which would move the writers that know other nodes. It would stop those that know only this one.

**Tests.** `TestWritersOnADelayedNodeCommitWithin30Seconds` failed before the fix. It replaces the expected failure, and also counts the time of the turn itself. `TestShortenedPausesLeaveAQuarterOfTheTime` and `TestUnusedTurnsShortenNoPause` guard the others' share. `TestKnownBugSevenWritersOnADelayedNodeWaitOver30Seconds` is expected to fail.

**Cost.** Five such writers need 60% of any 30 s, and look like one client with five IDs. So a client that uses slow turns under many IDs at once can now hold three quarters of a store's time, instead of 44% with known IDs and 25% with new ones. In 0.2.0 it held all of it.
