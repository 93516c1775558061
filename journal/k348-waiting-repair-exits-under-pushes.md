# K348: a repair that waits for room exits under pushes

Status: fixed

**Found** by an independent tester, in 3 of 3 runs. With pushes of about 1 MB/s, a node that waited for the deletion of `db.damaged` ([K177](k177-repair-fills-half-full-disk.md)) exited with `no space left on device` after 23 to 37 MB. Its error names `db.damaged`, but `lineal status` says only that the node does not answer. After the deletion and a restart, the repair completed with no event lost. Before the fix of [K341](k341-accepted-loss-deletes-damaged-copy.md), the node deleted the copy itself and kept running.

**Cause.** The refill uses all the space above its reserve of at most 64 MiB. The replicas that it has completed kept accepting writes, and a catch-up from the Raft log had no space check.

**Fix.** While a damaged copy exists, a node admits its peers' messages by a quota that follows the free space. Below 16 MiB plus the size of the log, it discards them in both directions, as if it were cut off. It still answers the status, which gives the reason. Without such a copy, a node exits on a full disk as before (R7).

**Rejected.** Refusing only appends would keep the node a voter. If its groups then excluded another node, they could commit nothing, not even that node's readmission.

**Failed attempt.** With the suspension alone, the repair stalled after the deletion of `db.damaged` in 6 of 9 runs, on a volume of about 1.35 times the events. The refill took the space before compactions, which were in their backoff, had removed 27 MiB of interrupted snapshots. Freed space now ends that backoff, and replication waits up to 10 s for the reclaimer.

**Tests.** `TestNodeWithoutRoomBesideADamagedCopyStoresNoEntriesAndIsExcluded` fails without the fix. `TestExhaustedQuotaAdmitsOnlyPingsAndSnapshots` and `TestFreedSpaceEndsTheBackoffOfCompactions` cover its parts. `repro/replication/waiting-repair-exits-under-pushes` held in 3 of 3 runs, in 2 of 2 with a restart during the wait, and with its control. A catch-up on 146 MiB with under 120 MiB free made the node exit before the fix, and now waits (one run each).

**Cost.** A suspended node serves no clients. After `--rebuild-delay`, its replicas are rebuilt elsewhere, like those of any silent node.
