# K471: a swap leaves two copies, and one lost disk then stops the partition

Status: open

**Found** by `lineal-harness simulate --seed 190148` at f12335fc, once in 95,000 seeds. The checker reports P2, because it compares deliveries with the applied log. By the trace, the missing event is not lost: it is the last, unapplied entry on the intact replica. Continuing from that replica was not tried.

**Trace.** Node 7 is excluded, and node 3 is being swapped for node 8. Node 8 is killed during the swap, and the operator's assertion promotes a replica. The leader then finishes the swap: the voters are 2 and 7, node 8 is an excluded learner, and node 3 deletes its intact replica. After 0.4 s, node 2 loses its disk. Node 8 returns with a replica that counts as lost, so the partition stops with `lost_nodes` 2 and 8 and needs `accept-data-loss`.

**Cause**, not confirmed: the leader treats the move as complete once node 8 has been a voter, although that node had not stored that its copy is complete. `shouldKeepLearner` should keep the source until its successor is an intact voter.
