# K226: a slow read of maintenance blocks the loading of other stores

Status: open

**Found** by a reader of the storage's locks. `strace` delayed the table reads of a node with 128 MiB by 20 s. Pushes to 50 new stores were unaffected, and the next one waited for 20 s. No event was lost.

**Cause.** Once the active stores exceed their sixteenth of the budget by a quarter, each load first releases older stores. That needs `maintenanceMutex`, which `Maintain` holds while it reads a tail. Stores that are already loaded do not wait.

**Options,** by reading; none was implemented.

| Option | Verdict |
|---|---|
| Skip the release while the mutex is held | An overdue `Maintain` nearly always holds it, so the memory would be unbounded again. |
| A mutex for each store | The release reads the oldest store's tail itself, and stalls on the same file. |
| Release without a read: take a checkpoint, drop the store, and find its unfinished maintenance later through its dirty key | It would remove the wait. It needs a paged scan of the dirty keys, and must skip the stores that maintenance is working on. |

**Test.** `repro/replication/slow-read-blocks-loads` is expected to fail.
