# K46: a disk copy from before a single node grew overwrote the cluster's history
Status: fixed

**Found by** an independent tester of replication. A single node grew to three. Started first on a copy of its disk from before, it acknowledged pushes at once, and 100 acknowledged events were overwritten on all replicas.

**Cause.** A restarted replica compares itself with the other members of its stored membership. The copy had one voter, so it awaited nobody. A node with a stored map also ignored `--join`.

**Fix.** `replication/holders.go`: a replica that no other voter vouches for also awaits the nodes of the map. That covers a copy from the middle of the growth too. A node that is alone in its map awaits its seeds (`node/seeds.go`). It continues when a member has given it a newer map, or when a seed says that it has yet to join, a node has asked to join, and no seed answers as a member. For that, a node that waits to join now answers on its peer port.

**Options that were rejected.**
- Wait for all seeds. The documented growth adds one node at a time, and the second could not join before the third had started.
- Ask the seeds before the engine starts. The node then has no `/healthz`, no status and no `assert-disk-current`.
- Take any request to join as proof. A new node beside an old copy would start a second history while the real members are down.
- Match the joining node's address with `--join`. The same node may be spelled in two ways.

**Limits.** An old copy beside a new or wiped seed, with every other member silent, looks like the start of the growth. Since [K491](k491-unjoined-seed-revives-old-disk.md), such a seed no longer ends the wait, and [growth needs an assertion](growth-needs-an-assertion.md). [K148](k148-old-disk-after-data-loss.md) extends the fix to groups that `accept-data-loss` has reset.

**Tests.** `TestDiskFromBeforeTheGrowthWaitsForItsSeeds` and `TestOldDiskOfASoleVoterWaitsForTheNodesInItsMap` fail without the fix. `TestAssertionReleasesASingleNodeWhoseSeedsNeverStart` covers the way out. The script holds with and without its control, and also without a peer file.

**Cost.** A single node that is restarted with `--join` serves nothing until a node that it names has started. With `--replica-count 1`, or during a growth, a restarted node waits for the metadata group or for all other nodes. `assert-disk-current` ends both waits.
