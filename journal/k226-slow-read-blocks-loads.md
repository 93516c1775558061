# K226: a slow read of maintenance blocks the loading of other stores

Status: fixed

**Found** by a reader of the storage's locks. `strace` delayed the table reads of a node with 128 MiB by 20 s. Pushes to 50 new stores were unaffected, and the next one waited for 20 s. No event was lost.

**Cause.** Once the active stores exceed their sixteenth of the budget by a quarter, each load first releases older stores. That needs `maintenanceMutex`, which `Maintain` holds while it reads a tail. Stores that are already loaded do not wait.

**Rejected,** by reading.

| Option | Verdict |
|---|---|
| Skip the release while the mutex is held | An overdue `Maintain` nearly always holds it, so the memory would be unbounded again. |
| A mutex for each store | The release reads the oldest store's tail itself, and stalls on the same file. |
| Always release without a read | The store's index stays unwritten, so its next load replays the events. In a lasting overload, that replay would grow with each round. |

**Fix.** Loads still pay for releases, but stop waiting for one that has run for 500 ms. Until it ends, they evict the least recently used stores: a checkpoint and a removal, without a read (`internal/storage/evict.go`). Maintenance that was working on such a store writes nothing. Once the active stores take less than half of their share, `Maintain` finds the evicted ones with a paged scan of the dirty keys.

**Tests.** `TestLoadsWaitForNoStalledReadOfAnotherStore` stalls each read of a release in turn, in `Maintain` and in a load, and checks the memory bound. It failed without the fix. `TestEvictionsDuringMaintenanceKeepEveryOutcome` evicts beside a running `Maintain`. The simulator sets no `ReleaseTimeout`, and so never evicts.

**Rerun.** The script held with and without its control.

**Cost.** A load can wait 500 ms for each stalled release. An evicted store's next load replays its unindexed events, as after a restart.
