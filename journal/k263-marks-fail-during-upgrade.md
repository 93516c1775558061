# K263: marks fail during an upgrade while one replica is down

Status: fixed

An independent tester suspected it from the code of the fix of [K219](k219-lagging-replica-omits-marks.md). In a cluster of 0.2.0 with one upgraded node, `admin mark-event` on that node got 503 while one of the store's replicas was stopped. `GET marks` uses the same read. No release has it.

## Cause
Nodes of 0.2.0 check no read barrier. Unless an upgraded replica answered, the read therefore required all replicas.

## Fix
After the barrier, the read accepts the list of a node of 0.2.0 that serves as the leader in the barrier's term or a later one, before and after it lists the marks. That node has applied the barrier.

## Test
`TestMarksAreReadFromAnOldLeaderWhileAReplicaIsStopped` gets 503 without the fix. Its replicas lack the procedure `list_current_marks`, as nodes of 0.2.0 do. In a whole upgrade of four nodes, with each replica stopped and then paused in turn, 21 of 21 lists were complete.

## Cost
Up to four calls to such a node for one read.
