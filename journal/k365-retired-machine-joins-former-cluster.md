# K365: a retired machine joins its former cluster instead of its seed

Status: open

**Found** by an independent tester of the operator's tools. Two nodes are drained and removed. At their addresses, on empty disks and without `--cluster-name`, a single node is created and grown as the manual says. The second node starts 3 s before the first has restarted. It joins the former cluster, which then stores the pushes that were meant for the new one. The seed exits.

**Cause.** The former cluster keeps dialing its removed nodes. `selectOwnPeers` in `internal/server/node/startrequest.go` accepts a caller whose map lists a seed, also as a removed node ([K27](k027-wiped-node-with-departed-seeds.md)). It does so even if the peer file names another cluster: in one further run, a member of the new cluster lost its disk while its seed was stopped, and joined the former one.

**Fix.** None attempted. A caller could be accepted only if its map also lists the joining node's address for a node that is not removed. Until then, always pass `--cluster-name`.

**Test.** `repro/replication/retired-machine-joins-former-cluster`.
