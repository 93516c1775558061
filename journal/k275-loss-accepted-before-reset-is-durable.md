# K275: `accept-data-loss` exited 0 before its reset was durable

Status: fixed

**Found** by a tester of the fix of [K247](k247-damaged-source-outranks-donor.md). Two of three disks were wiped, and `strace` delayed the third node's log writes by 6 s. The command exited 0 with "No partition has stopped". After a kill of that node, the partition was still stopped, in 2 of 2 runs, and in 1 of 1 at `5cb4fc9`. Without the delay it resumed.

**Cause.** The first request timed out while it waited for the write, and the CLI repeated it. A group with a started reset counts as no loss, so the second request had nothing to wait for.

**Fix.** A replica reports that its reset is not durable yet. A confirmed request fails while any replica does.

**Test.** `TestRepeatedLossRequestFailsUntilTheResetIsDurable` fails without the fix. On real processes, the command now fails until the write has finished, and the partition resumes after the kill.

**Cost.** On a slow disk, the operator may have to repeat the command.
