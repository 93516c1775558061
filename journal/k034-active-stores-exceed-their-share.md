# K34: only restores waited for the release of active stores, and snapshots took untraced memory

Status: fixed

**Found** in a restore of 200,000 stores ([storage](storage.md)) and in a benchmark of [view snapshots](view-snapshots.md).

**Cause of the first.** One goroutine released active stores, and only a restore waited for it, on the node that received the pages. Lookups and a follower's commits loaded stores at any rate.

**Fix.** While the active stores exceed `MaxActiveSize` by a quarter, whoever loads another store first takes up to four release steps. So every replica slows the work that activates stores, without a timeout. Stores that are already loaded do not wait.

**The second is garbage.** Four writers uploaded parts of 1 MB to three nodes with a budget of 2 GiB. The two receiving nodes peaked at 454 and 502 MiB, while a profile of the second had a live heap of 30 MB. The collector's pacer lets garbage use the free part of the budget. With 256 MiB, 48 writers and parts of 4 MiB, the peak was 214 MiB.

One use was missing, by reading: a replica served up to 64 forwarded parts at once without a reservation. They now wait for `peer_calls`. The replies to calls are still bounded by their number alone.

**Tests.** `TestActiveStoresStayBoundedWithoutMaintenance` and `TestServedCallsWaitForMemory`. Both failed without the fixes. The restore was not run again.

**Cost.** While maintenance is behind, the first push to an inactive store waits for those steps, and so does its partition on a follower. That was not measured.
