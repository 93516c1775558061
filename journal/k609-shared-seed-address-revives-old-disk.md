# K609: a seed address that leads to the node itself revives a disk from before the growth

Status: fixed

**Found** by an independent tester of the first fix of [K491](k491-unjoined-seed-revives-old-disk.md).

**How it showed.** A single node grew with `--join` set to a load balancer in front of all nodes. It then started on a snapshot from before the growth, while the others were down. Node 1 acknowledged a sequence number again.

**Script.** `old-disks/shared-seed-address-revives-old-disk`.

**Cause.** The search dropped a seed that answered as this node, and took the empty list for a quorum. This was a regression of 9eed94f4; release 0.4.0 waits.

**Fix and cost.** See [growth needs an assertion](growth-needs-an-assertion.md).

**Test.** `TestNoSeedButAMemberRevivesADiskFromBeforeTheGrowth`, with its own address and an alias of it.
