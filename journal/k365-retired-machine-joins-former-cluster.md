# K365: a retired machine joins its former cluster instead of its seed

Status: fixed

**Found** by an independent tester of the operator's tools. Two nodes are drained and removed. At their addresses, on empty disks and without `--cluster-name`, a single node is created and grown as the manual says. The second node starts 3 s before the first has restarted. It joins the former cluster, which then stores the pushes that were meant for the new one. The seed exits.

**Cause.** The former cluster keeps dialing its removed nodes. `selectOwnPeers` in `internal/server/node/startrequest.go` accepts a caller whose map lists a seed, also as a removed node ([K27](k027-wiped-node-with-departed-seeds.md)). It does so even if the peer file names another cluster: in one further run, a member of the new cluster lost its disk while its seed was stopped, and joined the former one.

**Fix.** If the flags or the peer file give the cluster ID, only a caller in that cluster is accepted. Otherwise its map must list a seed, and the joining node's address for a node that is not removed. That alone failed in 4 of 10 runs of the test, because a caller's map lagged behind the removal. So the join then also names that node's ID, which the controller refuses.

**Tests.** `TestMachineOfARemovedNodeDoesNotJoinTheClusterThatDialsIt` fails without the fix. `repro/replication/retired-machine-joins-former-cluster` holds with and without its control.

**Cost.** None measured.
