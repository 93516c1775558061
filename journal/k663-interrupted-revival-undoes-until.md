# K663: after an interrupted revival, the archive records `restore --until` only in part

Status: open

**Found** by an independent tester of the archive's deletions and of a single node's growth.

**How it showed.** The nodes have `--local-history-size`. A device commits five events, and the store is deleted. A revival from another cluster's backup is interrupted, and discarded with `delete-store`. `restore --store --until` then keeps three events. All nodes are lost, a new cluster takes the archive over, and the device recovers. Expected: `restore --store` selects five events, and the head stays at 3 after the recovery. Actual: it selects three, and the recovery commits both left-out events again.

**Cause** (commit 10ed8b73). The interrupted revival has started a timeline (`internal/server/archive/revival.go`), which stays pending for as long as the store is a prefix of the earlier one (`restorepoint.go:49`). `addRemovals` then archives nothing (`restorepoint.go:97`), as in K603, and `restore --store` reads only up to the restore point (`internal/server/backup/store.go:128`). Commit f2bc72ee caused it; its parent holds.

**Script.** [`repro/revivals/until-after-interrupted-revival`](../repro/revivals/until-after-interrupted-revival/README.md)
