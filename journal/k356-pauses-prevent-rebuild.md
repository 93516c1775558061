# K356: a node that keeps pausing is never rebuilt

Status: fixed

**Found** as a limit of the fix of [K327](k327-crash-loop-prevents-rebuild.md). One of four nodes ran for 1 s after each pause of 8 s. After three rebuild delays it still had its replicas (R10), and a second failure stopped 26 of 48 stores.

**Cause.** `recordUptime` (`internal/core/placement/controller.go`) noticed only restarts, so each return restarted the delay.

**Fix.** A return from 4 s of silence counts as a start. The same holds for the first report to a controller that has inherited the node's silence.

**Limit.** A node keeps its replicas if its silences are shorter than 4 s, or if it runs for a tenth of `--rebuild-delay` between them.

**Test.** `TestNodeWithRepeatedSilencesIsRebuilt` fails without the fix, with pauses and with cut links. `repro/replication/pauses-prevent-rebuild` held with and without its control.

**Cost.** A node that falls silent again within 30 s of its return can be rebuilt sooner than 5 min after that.
