# K348: a repair that waits for room exits under pushes

Status: open

**Found** by an independent tester, in 3 of 3 runs. With pushes of about 1 MB/s, a node that waited for the deletion of `db.damaged` ([K177](k177-repair-fills-half-full-disk.md)) exited with `no space left on device` after 23 to 37 MB. Its error names `db.damaged`, but `lineal status` says only that the node does not answer. After the deletion and a restart, the repair completed with no event lost. Before the fix of [K341](k341-accepted-loss-deletes-damaged-copy.md), the node deleted the copy itself and kept running.

**Cause.** The refill uses all the space above its reserve of at most 64 MiB. The replicas that it has completed keep accepting writes.

**Fix.** None attempted.

**Test.** `repro/replication/waiting-repair-exits-under-pushes`.
