# The runtime's monitor thread

## Problem
Profiles of the kernel and the process together (`perf record -e cpu-clock -g`) showed a cost that Go's own profiles omit: the runtime's monitor thread took 16 µs of the fleet's 458 for each event, and 50 to 61 of a depot's 550 to 640. It sleeps for 20 µs, 50 times in a row, after each ordinary system call that finds it asleep and after each processor that it takes from a blocked call. A node syncs once or more in every epoch, so the thread never backs off. In a virtual machine, each wake-up costs 7 to 10 µs.

## Options
| Option | Verdict |
|---|---|
| `RawSyscall` for the log's write and sync | A stalled disk would block every garbage collection, and so the node |
| Syncs through AIO or io_uring | Not built. Reads of tables and HTTP streams wake the thread too, and the kernel's workers would only hide the cost |
| `SCHED_BATCH` or a higher nice value for the thread | The threads that it creates inherit them |
| A larger timer slack for all threads | The scheduler's `usleep(3)` before it steals a goroutine would become 0.5 ms, on the path of an idle commit |
| `/proc/TID/timerslack_ns` | It needs `CAP_SYS_NICE` |
| **Set the slack of all threads, and restore it from goroutines** | Chosen. The monitor runs no goroutine, so it alone keeps 500 µs |

My first test expected every thread to be restored, and failed in 39 of 300 runs: a thread that the runtime starts for the last goroutine may find none. The scheduler's tick therefore restores the thread that it runs on.

## Result
The monitor's µs for each event, on a busy machine. The depot is `depot.json --conflict-scope keys` on two cores, in alternating runs.

| | Before | After |
|---|---|---|
| Depot | 51, 50, 55 | 32, 33, 35 |
| Fleet on two cores, one run each; the second had its data in memory | 16 | 6.5 |

That is 2 to 3% of the nodes' time, which the noise of whole runs hides: 596, 606 and 580 µs against 598, 547 and 629. The depot's p50 was equal. What remains are the thread's wake-ups from its deep sleep.

**Cost.** A goroutine that blocks in a system call keeps its processor for up to 1 ms instead of 0.14. A build with cgo cannot make the call and gains nothing; releases have none.
