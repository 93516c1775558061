# K47: `--join` served the data directory of another cluster
Status: fixed

**Found by** an independent tester of replication. A node with the directory of a single-node cluster and `--join` naming another cluster was ready, and acknowledged a push that the named cluster never got.

**Cause.** With `--join` there is no initial map to compare the directory with, and a node with a stored map never contacted its seeds.

**Fix.** Before it starts, a node asks every seed that its stored map does not list for its identity, and exits if one is in another cluster. It repeats that while it runs, until one confirms its cluster. If the seeds are silent, a node that is alone in its map acknowledges nothing ([K46](k046-grown-node-old-disk.md)). One with peers in its map needs those, as at any start; it does not wait for the seeds, which may have left for good.

Single nodes with default flags all have the same cluster ID. So the answer also has the node's ID and the [founder's disk](k010-second-history-after-empty-start.md#a-predecessors-disks). A seed that runs 0.2.0 does not know the request, but its refusal names its cluster.

**Rejected.** The existing request to join would have worked with every release, but it changes the listed address of the node with the same ID.

**Tests.** `TestJoinRefusesTheDirectoryOfAnotherCluster` fails without the fix. `TestJoinRefusesTheDirectoryOfASingleNodeWithTheSameSettings` covers equal cluster IDs. The script holds with and without its control, and with seeds that run 0.2.0.

**Cost.** A start takes up to 1 s longer if a seed that the map does not list neither answers nor refuses the connection.
