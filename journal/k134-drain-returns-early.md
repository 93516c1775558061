# K134: `drain` reported a node as drained, and the advised `remove` was refused
Status: fixed

**Found by** `TestNodeJoinsAndIsRetiredThroughTheCommands`, which failed in 5 of 56 runs of release 0.2.0 on a busy machine.

**Cause.** A drain cancels the moves to its node, and the command counted only the replicas in the map. The cancelled move could still have a learner there, for which the removal is refused.

**Fix.** The command also waits until every leader has reported with a map that has the drain, and none names the node. The reports alone are not enough, because the last one may be from before the move.

**Tests.** `TestNodeThatCountsAsDrainedCanBeRemoved` fails if it ignores the new field. The test above then passed in 108 of 108 runs.

**Cost.** `drain` waits for about two more reports, one a second. The placement status has the new field `may_be_member`.
