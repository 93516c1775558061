# K610: the same seeds in another order revive a disk from before the growth

Status: open

**Found** by an independent tester of replication, from reading the changes since 0.4.0.

**How it showed.** A single node with `--join B,C` grows with B and another node, while C is only planned. Its list becomes `C,B`. All nodes are killed. Node 1 starts on a snapshot of its volume from before the growth, and C starts for the first time. Node 1 acknowledges sequence number 2 again.

**Script.** `old-disks/reordered-seeds-revive-old-disk`.

**Cause.** Half of the seeds are a quorum if they include the first (`internal/core/startup/search.go:41`), so the quorums of two orders need not share a seed. The fix of K491 assumes that they do while the list names the same nodes. Release 0.4.0 has the bug with either order.
