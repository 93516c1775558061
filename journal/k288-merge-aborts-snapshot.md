# K288: a queued merge could abort the installation of a snapshot

Status: fixed

**Found** by a reader of the fix of [K215](k215-loss-ignores-damaged-replica.md). It was shown on the storage package only, not on real processes.

**Cause.** A node runs one merge at a time. If the lost disks return while one waits, its partition resumes, and the source may receive a snapshot. The merge then took over the staged generation. That ended the transfer, or stopped the node if Raft had already accepted the snapshot. Otherwise it left a useless second copy of the partition.

**Fix.** A merge does not start while its replica receives a snapshot, or if its log has changed since the command.

**Test.** `TestMergeAbortsNoSnapshot` fails without either check.

**Cost.** None.
