# K401: an empty disk adopts the identity of a predecessor

Status: fixed

**Fixed** by [stated identity](stated-identity.md). An empty directory takes its cluster from a stated ID, a controller or a majority. `TestEmptyDirectoryDoesNotJoinOnTheWordOfOneNode` shows it. The rest of this file describes 0.3.0.

**Found** by the independent tester of the fix of [K373](k373-upgraded-predecessor-disk-is-accepted.md), which did not cause it. An emptied node first reached a peer that ran on the directory of an earlier cluster with the same flags. After that peer had its own directory back, the node refused its whole cluster, also after a restart. The others had restarted and waited for it, so pushes got 503. `lineal status` called it unreachable.

**Cause.** `rememberFounder` in `internal/core/replication/foreign.go` stores the [original disks](k010-second-history-after-empty-start.md#a-predecessors-disks) that the first envelope names, and nothing replaces them.

**Fix.** None was tried. A fix must also discard all else that the node has learned from that peer, such as disk IDs and memberships. The watermark file cannot decide, because it may be the predecessor's. Empty the node's directory again. A new `--cluster-name` for each cluster prevents it.

**Test.** `repro/tools/empty-disk-adopts-foreign-identity`.
