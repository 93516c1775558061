# K491: a node that has yet to join lets one old disk start a second history

Status: fixed

**Found** by an independent tester of replication, from reading `SearchCluster`.

**How it showed.** A single node grew to three, with a fourth planned node in its `--join`, as the manual says. Its volume then returned to a snapshot from before the growth, which has no peer file. While nodes 2 and 3 were down, the fourth node started for the first time. Node 1 served the old log and acknowledged a sequence number again. When nodes 2 and 3 returned, node 1 kept serving its own history, and `lineal status` asked for `accept-data-loss`.

**Script.** `membership/unjoined-seed-revives-old-disk`.

**Cause.** `SearchResult.ApplyTo` calls `ConfirmNewSeeds` if any seed waits to join and none answers as a member. That says nothing of the silent seeds. [K46](k046-grown-node-old-disk.md) names this limit only for a wiped seed, which is a second lost disk. A seed that has never joined needs no second fault, and the fault model does not exclude it.

**Fix.** The first fix required a quorum of the seeds, which K609, K610 and K611 broke. Now no answer of a new node counts: [growth needs an assertion](growth-needs-an-assertion.md).

**Test.** `TestNoSeedButAMemberRevivesADiskFromBeforeTheGrowth`, with a planned node among three seeds.
