# K364: running nodes exit when another cluster uses their seed's former address

Status: fixed

**Fixed** by [stated identity](stated-identity.md). A node with data no longer judges its directory by a seed. `TestSeedAddressOfAnotherClusterDisturbsNoMember` shows it. The rest of this file describes 0.3.0.

**Found** by an independent tester of the operator's tools. Nodes 4 and 5 have joined through node 1. Node 1 changes its address, and nodes 4 and 5 are restarted later with their old flags. Then a cluster with another name starts at node 1's former address. Nodes 4 and 5 exit within 5 s, and 27 of 60 stores are unreadable. Their error says that their directories belong to another cluster, and advises empty ones.

**Cause.** `checkSeeds` in `internal/server/node/seeds.go` asks the seeds that the map does not list until one of them confirms the cluster, and stops the node on a foreign answer ([K47](k047-join-with-foreign-directory.md)). A seed that has moved is no longer listed, and contact with the listed peers does not end the check. Every later start makes the same check.

**Fix.** The map keeps the first and the last seven former addresses of each node, and they count as listed. Those of a single node do not count, because a node that its old disk does not know may have joined there. A node with `--cluster-name` also ignores a seed with another name, because its directory has the configured one.

**Remaining.** The map lacks the addresses that a node left under a controller of 0.2.0. A node without `--cluster-name` still exits if another cluster starts at one. Update `--join` for those.

**Rejected.** Ending the check at the first contact with a peer would cover that, but not the next start, and would let a whole set of foreign directories run on.

**Tests.** `TestFormerAddressOfASeedStillNamesItsCluster` and `TestNamedNodeIgnoresASeedWithAnotherClusterName` fail without the fix. `repro/replication/reused-seed-address-stops-nodes` holds with and without its control. `repro/replication/seed-address-left-before-upgrade-stops-node` shows the remaining case, and holds if node 4 keeps its `--cluster-name`.

**Cost.** A node with `--cluster-name` and data no longer reports a `--join` that names another cluster by mistake.
