# K367: a replaced machine cannot join after its seeds have moved

Status: open

**Found** by an independent tester of the operator's tools. Node 4 has joined through node 1, which then changes its address. Node 4 is replaced by a machine with the old flags, including `--cluster-name`, and neither data nor a peer file. It asks only the former address, and never becomes ready.

**Cause.** `selectOwnPeers` in `internal/server/node/startrequest.go` accepts a caller only if its map lists a seed, or its cluster ID is known. A map keeps the address of a removed node, but not the former one of a moved node, and `--cluster-name` is not considered.

**Fix.** None attempted. A caller with the configured cluster name could be accepted. Until then, give the replacement a current `--join`.

**Test.** `repro/replication/replaced-node-with-moved-seed`.
