# K2: a resumed `push` stored duplicates after a push to another cluster

Status: fixed

Found by the developers, when they wrote `push-resumption.md`; an independent tester of the command line showed it. A push to cluster A was killed. The same file went to cluster B with the same `--state-dir`. The rerun for A stored 1,024 events twice.

## Cause
The saved IDs were keyed by the store's name, so the push to B used them up.

## Fix
Before it takes IDs, the command asks the store (`POST outcomes`) whether it has any of those events. The IDs are random, so one hit proves the same history, also after a restore into a new cluster. If none of the matching events was reported, one may still be on its way, and a shared URL counts as the same cluster.

## Rejected
- The cluster's ID: only an admin can read it, and it derived from flags, so two default nodes had the same.
- URLs alone: a rerun may use another node, and a forwarded port leads to different clusters.
- Borrowing the IDs without using them up: the next equal event in that cluster would be discarded.

## Limit
If the first request of a push is stuck in a paused node, the rerun names only other nodes, and that node later commits the request, this one batch is stored twice. Nothing on the client tells that from another cluster. The request commits late only if its events conflict with none of the rerun's.

## Test
At 0ceb210, `TestPushToAnotherClusterLeavesTheSavedIDs` in `cmd/lineal` failed. The tester's script now holds, with and without its trigger.

## Cost
A resumed push makes one more request. A push of equal events to another cluster makes one for each 1,024 lines. Nodes of 0.1.0 lack that endpoint.
