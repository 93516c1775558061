# K342: a crash loop with an empty directory prevents the rebuild

Status: fixed

**Found** by an independent tester of the fix of [K327](k327-crash-loop-prevents-rebuild.md). One of four nodes crashed after each start, and restarted 2 s later with an empty directory, as a container without a volume can. After three rebuild delays it still had all its replicas (R10), and a second failure stopped 26 of 48 stores. Each member of the metadata group showed it. The fourth node was rebuilt, as was every node that kept its directory. Release 0.2.0 fails too.

**Cause.** A trace showed a new controller within 0.1 s of each empty start. A controller inherits only silences of at least 4 s (`updateSilences` in `internal/core/placement/controller.go`), and not `isStartRecent`. So none sees two starts, and `isCrashLooping` is never set.

The leader restarts its term whenever a follower has lost acknowledged entries, and each term had its own controller. Passing on more state would not be enough, because a new controller plans nothing for 4 s.

**Fix.** A node that is elected again within one report interval continues its controller, if the map is unchanged and no proposal was outstanding (`startController`). To that controller, the election is only a short loss of reports.

**Test.** `TestNodeInACrashLoopWithAnEmptyDiskIsRebuilt` fails without the fix. `repro/replication/empty-crash-loop-prevents-rebuild` held with and without its control.

**Cost.** None.
