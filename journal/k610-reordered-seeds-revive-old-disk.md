# K610: the same seeds in another order revive a disk from before the growth

Status: fixed

**Found** by an independent tester of the first fix of [K491](k491-unjoined-seed-revives-old-disk.md).

**How it showed.** A single node with `--join B,C` grew without C. With `--join C,B`, it started on a snapshot from before the growth, beside the new node C, while the others were down. Node 1 acknowledged a sequence number again.

**Script.** `old-disks/reordered-seeds-revive-old-disk`.

**Cause.** Half of the seeds were a quorum if they included the first, so the quorums of two orders shared no seed.

**Fix and cost.** See [growth needs an assertion](growth-needs-an-assertion.md).

**Test.** `TestNoSeedButAMemberRevivesADiskFromBeforeTheGrowth`, with a new node first of two seeds.
