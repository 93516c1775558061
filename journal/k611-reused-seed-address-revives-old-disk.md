# K611: a new node at a retired seed's address revives a disk from before the growth

Status: open

**Found** by an independent tester of replication, from reading the changes since 0.4.0.

**How it showed.** A single node with `--join B,C` grows to four. B is drained and removed, and the other nodes are killed. Node 1 starts with unchanged flags on a snapshot of its volume from before the growth. A new node with another ID starts at B's address. Node 1 acknowledges sequence number 2 again. One of the two events is lost.

**Script.** `old-disks/reused-seed-address-revives-old-disk`.

**Cause.** `evaluateSeeds` counts any new node at a seed's address (`internal/core/startup/search.go:56`), and the old map cannot show the removal. The fix of K491 needs the seeds to keep their files, but the fault model excludes only a changed `--join`. Release 0.4.0 has the bug too.
