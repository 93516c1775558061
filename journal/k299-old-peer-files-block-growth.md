# K299: an earlier cluster's peer files block the growth of a single node

Status: fixed

**Found by** an independent tester of the operator's tools. It breaks R12, unlike 0.2.0. No event is lost.

**How it showed.** Three machines lost their data, and kept their peer files. A single node with a new `--cluster-name` was restarted with `--join`, and the other two were started. The first node stopped serving, and the others never joined. Deleting their peer files beforehand avoids it.

**Cause.** A joining node with a peer file for the same seeds does not report that it is new, although that file names a cluster with another name. The founder waits for that report, and the join needs the founder's metadata group. As in [K282](k282-join-ignores-cluster-name.md), `--join` ignores `--cluster-name`.

**Fix.** A joining node ignores a peer file that contradicts its `--cluster-name`. It needs no name, so it also tells the founder the cluster of its peer file, and the founder counts it as new if that contradicts its own name.

**Rejected.** Counting a seed as new whenever the two cluster IDs differ. Without a name, the founder's directory may be the predecessor's, and the seed's file the current one. So if no node has a new name, the peer files must still be deleted, which `lineal status` now says.

**Test.** `TestSingleNodeGrowsBesideThePeerFilesOfAClusterWithAnotherName` fails without the fix, with the name on either side. The script held with and without its control.
