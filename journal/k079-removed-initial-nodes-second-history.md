# K79: removed initial nodes that started empty acknowledged a second history beside the running cluster
Status: fixed

**Found by** an independent tester of the operator's tools. Nodes 1 to 3 were replaced and removed. Started 20 s later with their old flags on empty directories, they acknowledged seq 1 again, and all six nodes were ready.

**Cause.** Empty initial nodes create the cluster unless another node contacts them within 1 s, and the cluster stops dialing a removed node.

**Fix.** Two independent ones.
- With its [peer file](k010-second-history-after-empty-start.md), an empty initial node asks to join instead, is refused as removed, and exits. This does not depend on time.
- The replicas of the metadata group keep sending their map's version to removed nodes (`placement/contact.go`). An empty node learns from the first message that it has had a disk, fetches the map and exits. If it has created a cluster before the message arrives, it exits with `ErrSecondCluster`. Without a peer file and without contact, this is the open part of K10.

**Tests.** `TestRemovedInitialNodesOnEmptyDisksLearnOfTheirRemoval` has no peer file, and fails without the fix. The script holds with and without its control, and also without a peer file.

**Cost.** Each metadata replica dials the 16 removed nodes with the lowest IDs two to four times a second, for good, unless a member has taken the address. It logs one warning for each. The map does not say which nodes were initial, and the bound keeps a long history of removals cheap.
