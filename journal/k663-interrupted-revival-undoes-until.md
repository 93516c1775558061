# K663: after an interrupted revival, the archive records `restore --until` only in part

Status: fixed

**Found** by an independent tester of the archive's deletions and of a single node's growth.

**How it showed.** The nodes have `--local-history-size`. A device commits five events, and the store is deleted. A revival from another cluster's backup is interrupted, and discarded with `delete-store`. `restore --store --until` then keeps three events. All nodes are lost, a new cluster takes the archive over, and the device recovers. Expected: `restore --store` selects five events, and the head stays at 3 after the recovery. Actual: it selects three, and the recovery commits both left-out events again.

**Cause** (commit 10ed8b73). The interrupted revival has started a timeline (`internal/server/archive/revival.go`), which stays pending for as long as the store is a prefix of the earlier one (`restorepoint.go:49`). `addRemovals` then archives nothing (`restorepoint.go:97`), as in K603, and `restore --store` reads only up to the restore point (`internal/server/backup/store.go:128`). Commit f2bc72ee caused it; its parent holds.

**Script.** `revivals/until-after-interrupted-revival`

**Fix.** While the newest timeline is an unfinished revival's, the restore point's timeline does what the newest one otherwise does. The store is compared with all of it, it gets the removals, and `restore --store` reads it to its end and checks its coverage there. The store's next event ends that state. The format is unchanged: the point's `whole_seq` already marked such a timeline.

The other options were compared by reading.

| Option | Verdict |
|---|---|
| The abort returns the head to the earlier timeline | It would remove the state, but needs a stored counter of timelines. Also, runs that were condensed meanwhile lack the earlier timeline, and cold reads would miss the later one after a loss. |
| The abort copies the earlier timeline into a new one | It uploads the whole store again, and the state lasts for that time. |
| The next revival always starts a timeline | The removals are archived, but `restore --store` still selects three events. |

**Cost.** In that state, each comparison of the store reads one more extent.

**Test.** `TestAbortedRevivalDoesNotHideLeftOutEvents`
