# K287: a repeated `accept-data-loss` denied the loss that the failed first run had accepted

Status: fixed

**Found** in a rerun of the script of [K275](k275-loss-accepted-before-reset-is-durable.md). `strace` delayed the source's log writes by 6 s. The first command failed, named no loss, and asked to be repeated. The second printed "No partition has stopped for lost data" and exited 0, in 1 of 1 runs.

**Cause.** The fix of [K254](k254-retry-denies-accepted-loss.md) combined the answers of one command only, and printed none if that failed.

**Fix.** A command that fails also lists the losses. The result tells whether a loss was accepted earlier, and whether that is durable yet. The command then says so. Without `--yes`, it fails while a reset is not durable.

**Test.** `TestLossAcceptanceReportsTheLossAfterALostResponse` fails without the fix. In the script, the first command now names the loss, and the last says that an earlier one has accepted it.

**Cost.** The command cannot tell how long ago that was, so it mentions any earlier loss of the cluster.
