# K65: a partition that `accept-data-loss --gone` had recreated was reachable only through its leader
Status: fixed

**Found by** an independent tester of replication. Three of four running nodes answered 503 until the gone nodes were removed.

**Cause.** The reset chose new members, and the map kept the gone ones. Nodes search for a leader only among the map's replicas.

**Fix.** A leader whose epoch is later than the map's reports its members, and the controller records both. That needs no step of the command, so it also completes after an interruption, and for the resets of 0.2.0. The command fills the new membership from other nodes, so that a partition does not run on one disk.

The map's epoch also fences the former membership. Relays ignore its leaders, and its replicas count as lost. If all of them return together, they could elect a leader before they had the map, so a starting node first asks up to 16 others for theirs (`placement/startcheck.go`).

**Rejected.** Writing the map before the reset: the command would need the metadata group, which the same accident often stops.

**Limits.** The other nodes reach a recreated partition only once the metadata group has a leader that runs this version. Gone nodes that start again while they reach none of the others for 1 s serve their earlier history until they do; `--gone` states that they never run again.

**Tests.** `TestEveryNodeServesAPartitionWhoseReplicasAreAllGone` fails at 0ceb210. `TestGoneReplicasThatReturnTogetherDoNotResumeTheirHistory` fails without the start's check. The script holds with and without its control.

**Cost.** In a cluster with more nodes than replicas, a restarted node's replicas take part up to 1 s later while another node is down.

**In 0.4.0.** Gone nodes that run out of contact with all others hold a majority of the earlier membership, so no rule can stop them. The fault model lists that as a false statement of the operator.

**After 0.4.0.** A node without peers created a new cluster on the empty mount point of its volume. Its watermark file now records that mount point, and the node refuses an empty directory on an outer file system (`TestSingleNodeCreatesNoClusterOnAnUnmountedVolume`). Refusing every empty directory beside a watermark file was rejected, because it would also refuse a directory that was emptied on purpose. If the watermark file was on that volume too, nothing is left to tell the start from a first one; `--cluster-id` covers that.
