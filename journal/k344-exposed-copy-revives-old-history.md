# K344: an old disk copy that its watermarks have exposed revives an earlier history

Status: open

**Found by** an independent tester of [K331](k331-wiped-voter-confirms-old-membership.md), on real processes. It is case 1 of K331 with an old copy in place of the empty disk, and commit 38a9365 has it too. It breaks B3, G1 and O15.

**Steps.**

1. Node 2 is excluded. Nodes 1 and 3 stop, and node 1's data directory is copied.
2. Nodes 1 and 2 continue after a true `assert-disk-current`.
3. Node 1 restarts without its watermark file, which the manual allows, and writes a new one. Each store acknowledges an event.
4. Node 2 fails, node 1 starts on the copy with its current watermark file, and node 3 returns.

Node 1 logs that its data directory is older than the watermark file. In 3 of 3 runs, nodes 1 and 3 still acknowledged a used `seq` in all 64 stores, and 64 events were lost.

**Cause.** Node 1's replicas count as lost, but only the substitution's watermark makes them await node 2 (`listSubstitutedLearners` in `internal/core/replication/watermarks.go`), and the new file lacks it. So they end their comparison on node 3's answer, although their membership's watermark is beyond any membership that the two know. Their logs are as complete as node 3's, so `replica.go` marks them complete while they are still behind the applied watermark. Node 3 then takes node 1 for intact, and skips node 2.

**Related.** If node 3 runs 0.2.0, an empty disk on node 1 has the same effect beside the new watermark file. With the original file, that case holds too.

**Test.** `repro/replication/exposed-copy-revives-old-history`.
