# K367: a replaced machine cannot join after its seeds have moved

Status: fixed

**Fixed** by [stated identity](stated-identity.md). A replacement names its ID, and joins through the nodes that dial that ID. `TestSeedAddressOfAnotherClusterDisturbsNoMember` shows it. The rest of this file describes 0.3.0.

**Found** by an independent tester of the operator's tools. Node 4 has joined through node 1, which then changes its address. Node 4 is replaced by a machine with the old flags, including `--cluster-name`, and neither data nor a peer file. It asks only the former address, and never becomes ready.

**Cause.** `selectOwnPeers` in `internal/server/node/startrequest.go` accepts a caller only if its map lists a seed, or its cluster ID is known. A map keeps the address of a removed node, but not the former one of a moved node, and `--cluster-name` is not considered.

**Fix.** The map keeps former addresses ([K364](k364-reused-seed-address-stops-nodes.md)), so the caller recognizes the seed.

**Remaining.** A seed that moved under a controller of 0.2.0 is not recognized. Give the replacement a current `--join`.

**Rejected.** A caller with the configured cluster name may be a predecessor that still runs.

**Tests.** `TestFormerAddressOfASeedStillNamesItsCluster` fails without the fix. `repro/replication/replaced-node-with-moved-seed` holds with and without its control. `repro/replication/replaced-node-with-seed-moved-before-upgrade` shows the remaining case.

**Cost.** None measured.
