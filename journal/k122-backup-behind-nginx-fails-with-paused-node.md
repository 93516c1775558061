# K122: a backup through nginx failed while one node was paused

Status: fixed

**Found** by an independent tester of the operator's tools. It exited 1 after 45 to 60 s.

**Cause.** nginx keeps a silent node in the rotation, so a third of the requests for pages waited 15 s, and three in a row exceeded the retry timeout.

**Fix.** A request for a page is sent again, without abandoning the first, once its response takes four times as long as usual and at least 0.2 s. For every operation, a silent attempt also restarts the retry timeout if another operation of the same client has succeeded meanwhile.

**Rejected.** nginx could drop the node with `max_fails`, but then a quick rolling restart leaves it without any node, and it notices silence only after its read timeout of 150 s.

**Test.** `TestReadPassesASilentNodeBehindALoadBalancer`, which fails with the earlier kind of request.

**Rerun.** The script held with and without its control, in 18 s including the start of the cluster.

**Cost.** A slow page can be read more than once. A restore is not hedged, so it stays slow in that state.
