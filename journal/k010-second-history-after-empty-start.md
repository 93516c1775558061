# K10: initial nodes that started empty acknowledged a second history
Status: fixed

**Fixed** by [stated identity](stated-identity.md). Only `lineal init` creates a cluster, and its ID is random. `TestInitialNodesWithoutDisksAndPeerFilesCreateNoCluster` and `TestDirectoryOfAPredecessorIsRefused` show it. The rest of this file describes 0.3.0.

**Found** during the work on [lost majorities](lost-majority.md), and shown on processes by an independent tester of the operator's tools. It has three cases:

1. The initial nodes start empty while the nodes that joined are down. Both histories acknowledged seq 1.
2. A single founder that has grown loses its disk and starts without `--join`.
3. A cluster that is created again with the same flags accepts its predecessor's disks.

## Empty initial nodes
**Cause.** In the first two cases, the flags, the directories and the network are exactly those of a new cluster. No rule on these inputs can refuse one and create the other.

| Further input | Verdict |
|---|---|
| A required step that creates a cluster | Complete, but every existing start script would wait for ever. |
| A longer wait for other nodes | Silence proves nothing at any length. |
| A record in the user's home directory | A test that reuses its ports and its cluster name would be refused on its second run. |
| **A record beside the data directory, once a node has joined** | Chosen. It survives an emptied, replaced or unmounted directory, and a cluster that never grows writes none. |

**Fix.** `node/peerfile.go` keeps the other nodes' addresses in `--peer-file`. An empty initial node that finds it joins instead of creating the cluster, and a founder without `--join` refuses to start. The file has no map, because the map of a stale file would spread through a new cluster. A wiped founder that hears of its earlier disk also confirms no new cluster.

**Open.** If all initial nodes lose their peer files with their data, and no other node reaches them within 1 s, they still create a second cluster. That is so in containers, and when all their machines are replaced. An operator rules it out by replacing `--peers` with `--join` once the cluster exists. Making that the default needs the required step above. `TestKnownBugInitialNodesWithoutDisksAndPeerFilesCreateNoSecondHistory` shows it.

## A predecessor's disks
**Cause.** The cluster ID is a digest of the flags.

**Fix.** Within one cluster a node has at most one original disk. Every envelope carries those of the five lowest nodes known to have had one, and nodes that disagree refuse all of each other's messages (`replication/foreign.go`). For directories of 0.2.0, two original disks also refuse each other if each knows the other's node with another disk. [K373](k373-upgraded-predecessor-disk-is-accepted.md) covers the other directories of earlier versions.

**Rejected.** A random ID in the map would be dropped by a controller of 0.2.0 during an upgrade, and then drawn again. Comparing only the first ID that a node has seen of a peer refuses the real disk of a peer that first ran on a temporary one.

## Tests and cost
`TestEmptyInitialNodeJoinsItsGrownClusterAgain`, `TestPeerFileStopsAFounderThatHasLostItsDisk`, `TestDiskOfAClusterWithTheSameSettingsIsRefused` and `TestInitialNodesCreateNoClusterBesideAJoinedNodeThatKnowsOnlyTheFounder` fail without the fixes. The script holds with and without its control.

An empty initial node of a grown cluster serves no HTTP until a running node has answered it. To create a grown cluster again with the same flags, its peer files must be deleted. Envelopes grow by 13 bytes. The node record has one more field, and no format version changes.
