# K199: an evicted node discarded the same large entry for ever

Status: fixed

**Found** by an independent tester of nodes, as a gap in the fix of [K115](k115-large-push-stops-slow-cluster.md). One of five nodes was down. Another could send only 3 or 5 Mbit/s through a shared queue, and got one push of 4 MB. The partition with replicas on both accepted no push until the end of the run, 60 to 70 s later, in 4 of 4 runs. Version 0.2.0 did the same. With all nodes running, it resumed after 2 s.

**Cause.** The entry's queue evicted the leader, which then closed each connection with a backlog of 3 s, so that the others would take over. The only other voter had a shorter log and could not win an election. So the node sent the entry again, which kept it evicted. Among three nodes, none is evicted while another is down.

**Fix.** A node discards its backlog to a peer once in each eviction. The next transfer runs to its end.

**Test.** `TestMessageThatOutlastsThePingTimeoutArrives` now also requires that a second message arrives after the discarded one.

**Rerun.** The partition resumed after 12 s in 2 of 2 runs, and the control after 2.6 s. The script of [K170](k170-large-message-hides-slow-node.md) held.

**Cost.** None measured. The first 3 s of such a transfer are still wasted.
