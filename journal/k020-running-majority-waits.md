# K20: a partition with a running majority waits for a missing node

Status: open

**Found** by the project's own design notes on exclusion. `TestKnownBugRunningMajorityWaits` shows five cases, and all are expected to fail.

**Cause.** One replica at a time may return on an old copy of its disk, and no acknowledged event may be lost then. In each case, the running nodes see exactly what they would see in a history in which continuing loses an event. These are arguments, not runs of the model.

| Case | The history that looks the same |
|---|---|
| B restarts before C is excluded, or A and B return from a power loss | B and C committed while A was cut off, and B then started on an older copy. Only C has the event. |
| The voters are A and B, B fails, and the excluded C returns | Suppose that a voter and the learner continued by themselves. B and C did so while A was cut off, and C then started on an older copy. Only B has the event. |
| One of two voters restarts, and the other is wiped | On an operator's assertion, the wiped voter and the excluded node committed without the restarted one. Only the excluded node has the event. |
| Two of five are down, and R restarts before either is excluded | R committed with the two missing nodes, and started on an older copy. |
| Beside nodes of release 0.1.0 | They report no silent peers, so no node is excluded, and the first case applies until they are upgraded. |

**Rejected fixes.**

- *A timeout, or a marker of a clean shutdown.* A copy of the disk has the marker too. The timeout is the planted bug `skip_voter_before_exclusion`.
- *Only one designated voter may continue with the learner.* That is safe in itself. But once A and C can commit, a restarted A must wait for C, so the two voters could no longer restart while C is down, which is the purpose of the exclusion.
- *With four voters after an exclusion, R asks only two of the other three.* Every commit includes one of those two, but not a commit that is still under way. The missing leader D holds R's forgotten acknowledgement of an entry, R counts as repaired without it, and a delayed append to A completes the commit. A later loss of A's disk then loses the entry.

**A failed attempt.** The last variant looked safe if the two answering voters first move to a new term, which fences D. The model then finds two leaders in one term. [K176](k176-four-replicas-need-another-assertion.md) has the runs, and one option that is left for four voters.

**What has changed.** The time before a readmission had no bound on slow and distant links: see [K67](k067-distant-node-never-promoted.md), [K69](k069-refill-livelock-on-slow-link.md) and [K127](k127-log-catch-up-collapses-on-slow-link.md). `/readyz` now fails for all of it, so a rolling restart does not cause the second case.
