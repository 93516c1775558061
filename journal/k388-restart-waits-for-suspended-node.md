# K388: restarted nodes wait for a node that has suspended replication

Status: partly fixed

**Found** by an independent tester of the fix of [K348](k348-waiting-repair-exits-under-pushes.md), which caused it. No event was lost.

- All three nodes restarted, one with 12 MiB free beside `db.damaged`. All stores waited, in 2 of 2 runs. Release 0.2.0 resumes.
- Two nodes had a damaged block, and the first lacked the room for its repair. The second restarted for its own repair, and 2 of 8 partitions waited, in 2 of 2 runs.

**Cause.** A suspended node answers no comparison. A replica that restarts before its group has excluded that node awaits it, as in [K20](k020-running-majority-waits.md). `CheckRebuild` also took the node's answer to the status for that of a working voter.

**Fix.** `CheckRebuild` treats a suspended node as silent. `TestRebuildWaitsForASuspendedVoter` and `TestRebuildIgnoresTheOutdatedMembershipOfASuspendedNode` fail without that.

**Rejected.** Counting it as an unfit voter would keep its outdated memberships in the survey. By reading, they could refuse another node's repair after all its replicas have been rebuilt.

**Open.** Other restarts still wait, and so does a repair that begins just before the suspension. The status names the node, and the wait ends once it has space. `repro/replication/restart-waits-for-suspended-node` shows it. A fix would have to answer comparisons without counting as contact, which prevents the exclusion. That was not attempted.

**Why the fix of K348 stays.** Without it, such a node exits under pushes, and restarted peers wait for it as well.

**Cost.** A repair waits until the suspended node is excluded or resumes.
