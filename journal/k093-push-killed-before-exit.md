# K93: a `push` that was killed just before its exit stored every event twice on the rerun

Status: fixed on Linux, up to one system call

Found by an independent tester of the command line. A SIGKILL within 1 ms of the last result left no saved IDs, in 39 of 39 kills.

## Cause
The command deleted its IDs and synced the directory before it exited.

## Why the window cannot be zero
A rerun must tell a success from a kill. The only difference is the exit status, which goes to the parent. Whatever the process writes to record its success precedes `exit_group`, and a kill can fall between the two.

## Fix
After the last result, the command durably records "reported" and the kernel's boot ID. It then clears the boot ID through a shared mapping and calls `exit_group` directly. A file that still has the current boot ID belongs to a killed process. After a reboot the file counts as a success, because the clearing may not have reached the disk. The next push deletes it.

## Attempts
| Last step | Kills within 1 ms of the result that lost the IDs |
|---|---|
| `pwrite`, then `os.Exit` | 7 of 83 |
| A store to a mapped page, warmed with `getpid`, then `exit_group` | 19 of 104 |
| The same, warmed with `rt_sigpending` | 0 of 789 |

The guess that cold pages made the window was wrong. The likely cause: the kernel fixes the exit status first and then marks the threads one by one, and an unmarked thread runs on. `rt_sigpending` takes the lock that this loop holds.

## Test
At 0ceb210, `TestPushThatIsKilledAfterItsLastResultResumes` in `cmd/lineal` (`TestIDsOutlastTheLastResultUntilTheExit` covers the reboot) failed. The tester's script now holds, with and without its trigger.

## Cost
The state file stays until the next push. Other systems have no boot ID here, and keep the window of one fsync.
