# K254: `accept-data-loss --yes` denied a loss that it had accepted

Status: fixed

**Found** by an independent tester of the fix of [K248](k248-recovery-commands-fail-behind-nginx.md). Two of three nodes restarted without their data. Behind the shipped nginx, a proxy discarded the answer to the confirmed request. After 15 s the command printed "No partition has stopped for lost data" and exited 0, although it had reset eight partitions, in 2 of 2 runs. Before that fix it failed with an error. A closed connection gave the wrong message both before and after it.

**Cause.** The command printed only the last answer. A retry finds no stopped partition.

**Fix.** It prints the losses of all answers, including that to its unconfirmed request. If the last one has none, it says that an earlier request has accepted the loss, unless the data has returned meanwhile. The answers cannot tell those apart.

**Test.** `TestLossAcceptanceReportsTheLossAfterALostResponse` failed before the fix.

**Rerun.** The command named the loss after silence, after a closed connection, and in the control.

**Cost.** If a loss changes during the command, both descriptions are printed.
