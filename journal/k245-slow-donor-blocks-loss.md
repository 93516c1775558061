# K245: a slow read of a damaged replica made `accept-data-loss` fail every time

Status: fixed

**Found** by a tester of the fix of [K215](k215-loss-ignores-damaged-replica.md), which caused it. `strace` failed each read of the donor's damaged table with `EIO` after 3 s, like a bad sector. The command failed 8 of 8 times in each of 2 runs, and the partition stayed stopped. It succeeded without the injected fault, and before that fix.

**Cause.** Each read of a donor was one call between nodes, with a timeout of 2 s. The merge failed, and the next one met the same sector.

**Fix.** The donor reads in the background, and the source polls for the result. A longer timeout would also have delayed the error for a silent donor.

**Test.** `TestAcceptedLossWaitsForASlowReadOfADonor` fails without the fix. In the script, the first command now succeeds.

**Cost.** A read that never returns keeps the merge running until the donor's node stops.
