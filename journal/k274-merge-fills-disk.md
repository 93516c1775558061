# K274: the merge of `accept-data-loss` filled the disk of the last intact replica

Status: fixed

**Found** by a tester of the fix of [K215](k215-loss-ignores-damaged-replica.md), which caused it. The source's volume was two thirds full, with one partition. The merge filled it, and the node exited and could not start again, in 2 of 2 runs. The command succeeded with a large volume, and before that fix.

**Cause.** The merge wrote a second copy of the partition without a check of the free space.

**Fix.** Each of its writes requires 512 MiB of free space. Otherwise the merge ends, and the command names the node and its free space.

**Rejected.** A reset without the merge would lose readable events that a larger volume saves.

**Test.** `TestMergeFailsUntilItsSourceHasFreeSpace` fails without the fix. On real processes, the node now keeps running, whether the space is short from the start or only during the copy. The command succeeds once the volume is enlarged.

**Cost.** The partition stays stopped until the source has that space. The reset's second copy of some stores was not checked, until the second fix of [K215](k215-loss-ignores-damaged-replica.md) removed it.
