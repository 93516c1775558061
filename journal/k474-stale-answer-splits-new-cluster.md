# K474: a stale answer splits the nodes of a new cluster

Status: fixed

**Found** by `lineal-harness simulate --seed 315922` at 41feed42, once in 17,000 seeds. No event had been acknowledged.

**Cause.** The coordinator of `lineal init` created cluster A, and answered nodes 2 and 3 as its member. Those still waited a second for the answer of an isolated node. Meanwhile the coordinator lost its disk, and a second `init` created cluster B, whose map they stored too. They then acted on the old answer and joined A, which had no coordinator any more, and the coordinator was alone in B.

**Fix.** A node discards the answers, and asks again, if it has stored another initial map since its question (`adoptInitialMap` in `internal/core/startup/init.go`). A node that joined A before that refuses the second `init`.

**Rejected.** Deleting the earlier map when another arrives. Of two concurrent attempts, either may commit.

**Test.** `TestNodeIgnoresAnAnswerFromBeforeALaterInit` fails without the fix.

**Cost.** A node can need one more attempt to start during `init`.

## A missing step of the simulated operator

In seed 326671 at a28f5ab1, a partition's third node was removed, and one of the other two lost its disk while the successor was still empty. The partition correctly stopped: two of its three replicas were lost, and a new learner cannot be told from a wiped one. The operator now runs `accept-data-loss` in that case only, and the checker verifies that the remaining voter had every event. [K597](k597-new-learner-counts-as-lost.md) has since fixed the stop and deleted that step.
