# K282: with `--join`, a node serves the directory of a cluster with another name

Status: fixed

**Found by** an independent tester of the operator's tools, by reading the fix of [K47](k047-join-with-foreign-directory.md). It breaks R14, as 0.2.0 does. The README and the upgrade steps now advise `--join` for initial nodes, so more clusters are exposed.

**How it showed.** A cluster with a new `--cluster-name` replaced another at the same addresses, and its nodes changed to `--join`. Two of them restarted on the earlier cluster's directories. They became ready, and acknowledged a sequence number that the new cluster had used. With `--peers`, they exit.

**Cause.** Only `BuildInitialMap` reads `--cluster-name`, so `--join` silently ignores it. The check of K47 asks only the seeds that the stored map lacks, and a predecessor's map has them all. By reading, an empty node also joins a cluster of any name.

**Fix.** A cluster ID is the name followed by a digest, so `MatchesClusterName` needs no new stored data. A node with a name exits on the directory of a cluster with another name or none. Before it asks a seed to admit it, or for permission to discard a damaged database, it checks that seed's cluster, and makes its request conditional on that ID. A seed of an earlier release names its cluster in a refusal.

**Rejected.** Comparing the directory with the peer file: either may be the predecessor's. Asking the seeds that the map lists too: another cluster may use the address of one that has left.

**Limit.** A node with `--join` and without `--cluster-name` has nothing to compare, as before.

**Test.** `TestJoinChecksTheClusterName` fails without the fix. The script held with and without its control. Through a seed of 0.2.0, a wrong name was refused and the right one joined.

**Cost.** A joined node whose `--cluster-name` was wrong no longer starts until it is corrected. A join takes one more request.
