# K181: the release of idle state forgot a missed turn, and a slow HTTP writer starved

Status: fixed

**Found** by an independent tester of the memory account. It is a regression of the fix of [K107](k107-idle-store-state-exceeds-budget.md), and was never released. A node with 128 MiB took 50,000 events/s in 500 other stores. An HTTP writer that needed 4 s for a replay had no commit after 15 pushes and 60 s, in 2 of 2 runs, while another committed every 3 s. With version 0.2.0, and without the other stores, it needed 3 pushes.

**Cause.** A first turn lasts 1 s, and only a late push with its token lengthens the next. Once the turn had expired, the client's link counted as idle. It was discarded before that push arrived.

**Fix.** The link of a missed turn stays for the longest timeout of a turn, 8 s, and then until the store's next flush. A node retains about 500 missed turns for each 128 MiB of its budget, so that unused turns cannot fill its memory.

**Failed attempt.** A timer for the end of those 8 s moved a flush in `testdata/turn_timeouts`. The sweep of idle links flushes within 30 s anyway.

**Test.** The last part of `testdata/idle_state` failed without the fix.

**Rerun.** The script held: 3 pushes and 12 s.

**Cost.** Up to about 2% of the budget. Beyond the limit on missed turns, and only while idle state is being discarded, a slow writer can still lose its link.
