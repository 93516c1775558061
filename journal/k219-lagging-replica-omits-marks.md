# K219: `GET marks` omits an acknowledged mark

Status: fixed

An independent tester of the operator's tools found it. It first showed once during an upgrade from 0.1.0, without a fault. It repeats on a node that catches up over links with a round trip above 1 s, which answers 200 with an empty list.

## Cause
`readMarks` joined the lists of the replicas that answered within 1 s, and failed only if none did. No read barrier showed that one of them was current. Devices, snapshot workers and `status STORE` got their marks from the same function.

## Fix
A fresh read gets a barrier from the leader, as a backup does, and takes the list of a replica that has applied it. It fails after 5 s. Nodes of 0.2.0 check no barrier, so only the list of their leader counts ([K263](k263-marks-fail-during-upgrade.md)). `status STORE` must work without a leader: after 1 s it shows the marks of the reachable replicas, and says that some may be missing.

`GET authors` had the same mistake, found by reading the code. It required a replica with the store's head, but an author can have only tombstones, which have no seq. It now uses the barrier too.

| Other reads | Why they need no change |
|---|---|
| `head`, `events`, `stream`, blocks | They start from the leader's head. |
| `outcomes` | The replica must have the request's cursor, and only events up to it are listed. |
| Backup pages, store list | They have a barrier. |
| View snapshots | They are a cache. One is verified against the log, and a missing one costs only time. |
| A stopped device's later polls | They repeat until the mark appears. |

## Test
`TestLaggingReplicaOmitsNoMark`, `TestReplicaBeforeATombstoneListsNoAuthors` and `TestIsolatedNodeReportsThatItMayOmitMarks`. The tester's script holds, with and without its trigger.

## Cost
One more round trip to the leader for marks and authors. A device whose reducer has failed learns that the event is unmarked only while the partition has a leader ([K257](k257-stopped-devices-leave-status.md)).
