# K388: restarted nodes wait for a node that has suspended replication

Status: fixed

**Found** by an independent tester of the fix of [K348](k348-waiting-repair-exits-under-pushes.md), which caused it. No event was lost.

- All three nodes restarted, one with 12 MiB free beside `db.damaged`. All stores waited, in 2 of 2 runs. Release 0.2.0 resumes.
- Two nodes had a damaged block, and the first lacked the room for its repair. The second restarted for its own repair, and 2 of 8 partitions waited, in 2 of 2 runs.

**Cause.** A suspended node answered no comparison. A replica that restarts before its group has excluded that node awaits it, as in [K20](k020-running-majority-waits.md). `CheckRebuild` also took the node's answer to the status for that of a working voter.

**Fix.** `CheckRebuild` treats a suspended node as silent. `TestRebuildWaitsForASuspendedVoter` and `TestRebuildIgnoresTheOutdatedMembershipOfASuspendedNode` fail without that.

**Rejected.** Counting it as an unfit voter would keep its outdated memberships in the survey. By reading, they could refuse another node's repair after all its replicas have been rebuilt.

**Second fix.** From 1 s after its start, a comparing replica also probes the awaited nodes that are not live. A suspended node answers only these probes, from the log that it has. Its answer omits `is_receiving`, so it does not become live, and its groups still exclude it. To Raft, that is a network that loses all other messages.

`TestRestartedNodesResumeAndExcludeASuspendedNode` and `TestRestartedReplicasResumeBesideALaggingSuspendedNode` fail without that. `repro/replication/restart-waits-for-suspended-node` held in 2 of 2 runs, and with its control.

**Open.** A partition still waits if the suspended node's log is more complete than the others, as after a power loss during a write. The status names the node, and the wait ends once it has space. `repro/replication/restart-waits-for-log-of-suspended-node` shows it. The peers cannot ignore those entries, because one of them may have acknowledged and forgotten them (`TestRestartedReplicasWaitForCommitsThatOnlyASuspendedNodeHolds`). A fix would have to let the suspended node lead or send its log. That was not attempted. By reading, a peer that reaches the node only by a detour waits too.

**Third fix.** In that state, `assert-disk-current` did nothing and failed after 30 s, because `PlanResumption` skipped a group whose members all answer. It now resumes the group if the other voters are an intact majority, and otherwise refuses and names the suspended nodes. `TestAssertionEndsTheWaitForTheLogOfASuspendedNode` fails without that.

**Not built.** Lifting the suspension for some seconds would let the node lead. But the quota admits one envelope of any size, and does not cover the node's own clients, so by reading it could fill its disk and exit.

**Why the fix of K348 stays.** Without it, such a node exits under pushes, and restarted peers wait for it as well.

**Cost.** A repair waits until the suspended node is excluded or resumes. A restarted replica repeats its probes to a node that is down.

**Last fix.** The suspended state is [removed](full-disks-and-quotas.md), with its tests and scripts. A node without space keeps voting and can send its log; `TestExhaustedClusterRestartsReadsAndDeletes` covers that.
