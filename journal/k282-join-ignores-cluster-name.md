# K282: with `--join`, a node serves the directory of a cluster with another name

Status: open

**Found by** an independent tester of the operator's tools, by reading the fix of [K47](k047-join-with-foreign-directory.md). It breaks R14, as 0.2.0 does. The README and the upgrade steps now advise `--join` for initial nodes, so more clusters are exposed.

**How it showed.** A cluster with a new `--cluster-name` replaced another at the same addresses, and its nodes changed to `--join`. Two of them restarted on the earlier cluster's directories. They became ready, and acknowledged a sequence number that the new cluster had used. With `--peers`, they exit.

**Cause.** Only `BuildInitialMap` reads `--cluster-name`, so `--join` silently ignores it. The check of K47 asks only the seeds that the stored map lacks, and a predecessor's map has them all. By reading, an empty node also joins a cluster of any name.

**Test.** [`join-ignores-cluster-name`](../repro/tools/join-ignores-cluster-name/README.md) shows it.
