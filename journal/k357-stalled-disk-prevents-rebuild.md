# K357: a node whose disk stalls for good is never rebuilt

Status: fixed

**Found** by looking for other causes of [K342](k342-empty-crash-loop-prevents-rebuild.md). `strace` held the syncs of one of four nodes. After three rebuild delays it still had its replicas (R10), and a second failure stopped 26 of 48 stores.

**Cause.** Reports need no disk, and each one restarts the delay.

**Fix.** Once a log write has lasted a tenth of `--rebuild-delay`, and at least 4 s, the node restarts the uptime that it reports (`runTimers` in `internal/core/placement/manager.go`). The controller then treats it like one in a [crash loop](k327-crash-loop-prevents-rebuild.md).

**Rejected.** Treating the node as silent. The controller would ignore the groups that it still leads, and `admin remove` would take it for stopped.

**Limit.** A node keeps its replicas if only its reads stall. Drain it.

**Test.** `TestNodeWithAStalledDiskIsRebuilt` fails without the fix. `repro/replication/stalled-disk-prevents-rebuild` held with and without its control.

**Cost.** It caused [K380](k380-uniform-stall-starts-rebuild.md).
