# K609: a seed address that also leads to the node itself revives a disk from before the growth

Status: open

**Found** by an independent tester of replication, from reading the changes since 0.4.0.

**How it showed.** A single node grows to three. Its `--join` is one address that leads to any running node, as a load balancer or a service name does. The manual neither suggests nor forbids that. All nodes are killed, and node 1 starts first, on a snapshot of its volume from before the growth. Node 1 serves the old log at once, and acknowledges sequence number 2 again. One of the two events is lost.

**Script.** `old-disks/shared-seed-address-revives-old-disk`.

**Cause.** `evaluateSeeds` deletes a seed that answers as this node (`internal/core/startup/search.go:53`), and `hasQuorum` accepts an empty list (line 46). Commit 9eed94f4, the fix of K491, introduced both. Release 0.4.0 waits.
