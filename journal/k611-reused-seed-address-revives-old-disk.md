# K611: a new node at a retired seed's address revives a disk from before the growth

Status: fixed

**Found** by an independent tester of the first fix of [K491](k491-unjoined-seed-revives-old-disk.md).

**How it showed.** A single node grew, and its first seed was later removed. With unchanged flags, it started on a snapshot from before the growth, beside a new node at that seed's address, while the others were down. Node 1 acknowledged a sequence number again.

**Script.** `old-disks/reused-seed-address-revives-old-disk`.

**Cause.** The quorum counted addresses, and the old map could not show the removal.

**Fix and cost.** See [growth needs an assertion](growth-needs-an-assertion.md).

**Test.** `TestNoSeedButAMemberRevivesADiskFromBeforeTheGrowth`, with a new node as the first or the only seed.
